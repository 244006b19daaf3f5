"""A logger with SQLite's default journal is stopped in the midst of a large transaction. The gateway rightly saves
nothing while the hot journal is there. The technician then moves the database out of the folder together with its
journal, as SQLite's manual says to. The gateway still has the file open, finds no journal under the old name, and saves
the half-written pages as the latest version. `get` then exits 0 with no warning, and gives a file that SQLite calls
malformed, where it gave a sound one before. Nothing ever mends that.

That breaks the rule of a snapshot at one commit and P60.

Right: the name reads as the last commit. With --control the logger is stopped just after its commit.
"""

# Play: 20 s, race

import sqlite3

from _mesh import *

LOG = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1])
db.executescript("create table if not exists readings(n integer primary key, sensor, level); create index if not exists by_sensor on readings(sensor, n)")
db.executemany("insert into readings(sensor, level) values (?, ?)", ((n % 5, os.urandom(40).hex()) for n in range(int(sys.argv[2]))))
if sys.argv[3] == "commit": db.commit()
os.kill(os.getpid(), 15)
"""


def log(count, end):
    subprocess.run([sys.executable, "-c", LOG, LOGGER / "readings.db", str(count), end])


def state(path):
    try:
        db = sqlite3.connect(path)
        return db.execute("pragma integrity_check").fetchone()[0][:60], db.execute(
            "select count(level) from readings"
        ).fetchone()[0]
    except sqlite3.Error as error:
        return str(error)


def read(copy):
    run = bm("ada", "get", "gauge/readings.db", check=False)
    (ROOT / copy).write_bytes(run.stdout)
    return run, state(ROOT / copy)


mesh()
start("gauge", "--watch", LOGGER, "--watch-interval", "300ms", "--watch-gather-for", "0s")
log(2_000, "commit")
settle(2)
if (before := read("before.db")[1]) != ("ok", 2_000):
    sys.exit(print("the first commit reads as", before) or 2)
log(40_000, "die" if FAULT else "commit")
settle(1)
(ROOT / "stick").mkdir()
subprocess.run("mv readings.db* ../stick", shell=True, cwd=LOGGER, check=True)
settle(3)
settle(1)
(run, after), truth = read("after.db"), state(ROOT / "stick/readings.db")
verdict(
    after != truth and not run.returncode and not run.stderr,
    f"the name read as {before}, and now reads as {after!r} with exit {run.returncode} and the warning {run.stderr.decode()!r}; the moved database is {truth}",
)
