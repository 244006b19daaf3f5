"""A database is emptied and filled with the next day's numbered records.

Right: each day is listed.
"""

# Play: 10 s, steady

import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, mesh, rows, verdict

count = 48 if "short" in sys.argv else 288
mesh()
gauge = Station().start()
for day in range(2):
    db = sqlite3.connect(gauge / "today.db")
    db.execute("create table if not exists readings(time, record, level, temp, battery)")
    with db:
        db.execute("delete from readings")
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(10_000 + (not FAULT) + count * day, count))
    db.close()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(
    len(files) < 2,
    f"{len(files)} of 2 days are listed; exit {code}; {str(warnings)[:200]}",
)
