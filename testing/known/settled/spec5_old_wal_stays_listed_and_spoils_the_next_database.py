"""A logger with a write-ahead log dies. A technician moves its database out of the watched folder, deletes the side
files a few seconds later, and restarts the machine. The logger makes a new database under the same name. In those
seconds the gateway saved the `-wal` as a file of its own, and it stays listed beside the new database for good. `get
-r` writes both, with exit 0 and no warning, and SQLite lays the old log over the new database. A query then gives the
old database's rows and none of the new one's, or fails.

That breaks the rule that a database reads as a snapshot at one commit, and its side files are left out.

Right: the database that `get -r` writes has the new rows. With --control the side files go together with the database.
"""

# Play: 20 s, race

import sqlite3

from _mesh import *

LOG = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript("pragma journal_mode=wal; create table readings(n integer primary key, season, level)")
for n in range(int(sys.argv[3])): db.execute("insert into readings values (?, ?, ?)", (n, sys.argv[2], os.urandom(20).hex()))
os._exit(0)
"""


def log(season, count):
    subprocess.run([sys.executable, "-c", LOG, LOGGER / "readings.db", season, str(count)], check=True)


def run():
    start("gauge", "--watch", LOGGER, "--watch-interval", "300ms", "--watch-gather-for", "0s")


mesh()
run()
(LOGGER / "station.txt").write_text("weir\n")
log("winter", 200)
settle(2)
(LOGGER / "readings.db").rename(ROOT / "winter.db")
if FAULT:
    time.sleep(2)
for side in LOGGER.glob("readings.db-*"):
    side.unlink()
settle(2)
stop("gauge")
run()
log("spring", 300)
settle(5)
settle(2)
got = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "copy", check=False)
(path,) = (ROOT / "copy").rglob("readings.db")
files = {it.name: it.stat().st_size for it in sorted(path.parent.glob("readings*"))}
try:
    found = sqlite3.connect(path).execute("select season, count(*) from readings group by 1").fetchall()
except sqlite3.Error as error:
    found = str(error)
verdict(
    found != [("spring", 300)] and not got.returncode and not got.stderr,
    f"the logger's database has 300 rows of spring, and the copy gives {found!r}; get -r exits {got.returncode}, says {got.stderr.decode()!r}, and writes {files}",
)
