"""One SQLite database is listed once more at each commit, in silence.

A job opens a database that has a write-ahead log, updates each sensor's latest reading in place, and closes it. Each state
stays listed as a file of its own, so a mirror grows by a file at each look. Before the fix of rows10 it was one file.
With --journal it has no write-ahead log. It is then one file, but every listing warns of it.

It breaks P20 and P33. The cause is `of_databases` in frontends/src/watch/succession.rs. The first column that differs is
taken for a table's key, so the rows seem to have gone. And a closed database with a write-ahead log is never `is_live`,
since it keeps no count of commits. Right: one file, and no warning. With --control the job keeps the database open.
"""

# Play: 15 s, steady

import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station().start()
db = sqlite3.connect(gauge / "state.db")
db.execute(f"pragma journal_mode={'delete' if '--journal' in sys.argv else 'wal'}")
db.execute("create table latest(time, sensor primary key, level)")
for turn in range(5):
    if FAULT:
        db.close()
        db = sqlite3.connect(gauge / "state.db")
    with db:
        rows = [(f"2027-01-09 12:0{turn}:0{it}", f"sensor-{it}", turn + it) for it in range(4)]
        db.executemany("replace into latest values (?, ?, ?)", rows)
    if FAULT:
        db.close()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1 or warnings, f"`get -r` gives {sorted(files)}; exit {code}; warnings: {str(warnings)[:200]}")
