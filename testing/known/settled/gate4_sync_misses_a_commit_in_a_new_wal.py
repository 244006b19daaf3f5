"""`sync` exits 0 and says that nothing waits, though a commit that came before it is not saved.

A logger opens its SQLite database (journal_mode=wal), commits a row, and runs `blindmesh sync` before it closes the
database. The commit is only in the new `-wal` file. A look goes by the *previous* listing to know that a database has
such a file, so it finds the database unchanged, and `sync` takes that one look for enough. A read then exits 0 without
the row.

With --ignored, `watch-ignore` has "*-wal" and "*-shm", and the database stays open. No look then ever notices a commit,
and every `sync` says that nothing waits.

It breaks P62 and WATCHING.md, "What sync waits for". Right: the row is there, or `sync` says that a file waits.
--control closes the database before the `sync`.
"""

# Play: 35 s, race

import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, ROOT, mesh, verdict

IS_IGNORED = "--ignored" in sys.argv
mesh()
gauge = Station("gauge", *(["--watch-ignore", "*-wal", "--watch-ignore", "*-shm"] if IS_IGNORED else []), interval="5s")
connect = lambda: sqlite3.connect(gauge / "readings.db", isolation_level=None)
database = connect()
database.executescript("pragma journal_mode=wal; create table readings(level); insert into readings values (0)")
database.close()
gauge.start()
gauge.sync()

missed = 0
for number in range(1, 4):
    # So that the database has been at rest, as between two readings.
    gauge.sync(2), gauge.sync(2), gauge.sync(4)
    if number == 1 or not (IS_IGNORED and FAULT):
        database = connect()
    database.execute("insert into readings values (?)", [number])
    if not FAULT:
        database.close()
    told = gauge.sync(12 if IS_IGNORED else 0).stderr.decode().strip()
    data, code, said = gauge.get("readings.db")
    (copy := ROOT / f"copy{number}.db").write_bytes(data)
    last = sqlite3.connect(copy).execute("select max(level) from readings").fetchone()[0]
    print(
        f"commit {number}: sync exits 0 and says {told!r}; get exits {code}, says {said!r}, and its last commit is {last}"
    )
    missed += last != number and not told
    if not IS_IGNORED:
        database.close()
verdict(missed, f"{missed} of 3 commits were missing after a sync that exited 0 and said that nothing waits")
