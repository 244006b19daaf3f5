"""A logger commits, and dies in its next transaction. Its database and journal are then deleted, all between two looks.

Right: the name reads as a state that was committed. The case `sound_snapshot_stays` checks only that the last sound snapshot is
still listed. With --control the logger commits.
"""

# Play: 10 s, race, name_reads_as_a_commit

import sqlite3

from _known import *

DIE = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript("update readings set level = 8 where n = 0; pragma cache_size=2; begin; update readings set level = 99;" + sys.argv[2])
os._exit(0)
"""


def story():
    """The levels that each listed file has."""
    mesh = Mesh()
    db = sqlite3.connect(mesh.logger / "log.db")
    with db:
        db.execute("create table readings(n, level, note)")
        db.executemany("insert into readings values (?, 7, ?)", ((n, os.urandom(40)) for n in range(2000)))
    db.close()
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle(3)
    mesh.gauge.p.send_signal(signal.SIGSTOP)
    sp.run([sys.executable, "-c", DIE, mesh.logger / "log.db", "commit" * (not FAULT)], check=True)
    for file in list(mesh.logger.iterdir()):
        file.unlink()
    mesh.gauge.p.send_signal(signal.SIGCONT)
    time.sleep(3)
    # It fails if a commit is lost, and for nothing else.
    sync = mesh.gauge.may("sync", "--timeout", "60s")
    assert sync.rc == 0 or sync.rc == 3 and "its last commits are not saved" in sync.err, said(sync)
    levels = {}
    for name, data in mesh.files()[0].items():
        (mesh.root / "copy.db").write_bytes(data)
        levels[name] = {it for (it,) in sqlite3.connect(mesh.root / "copy.db").execute("select level from readings")}
    return levels


COMMITTED = [{7}, {7, 8}, {99}]


def name_reads_as_a_commit():
    levels = story()
    return any(it not in COMMITTED for it in levels.values()), f"the files have the levels {levels}"


def sound_snapshot_stays():
    levels = story()
    return not any(it in COMMITTED for it in levels.values()), f"the files have the levels {levels}"


play(name_reads_as_a_commit, sound_snapshot_stays)
