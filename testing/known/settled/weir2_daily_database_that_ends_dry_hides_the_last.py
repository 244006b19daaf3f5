"""Each day's database, whose rows have no dates and end dry, is moved over the last, or with --copy is copied.

Right: each day is listed. With --boots it has a second table that grows.
"""

# Play: 10 s, steady

import shutil
import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, ROOT, mesh, verdict

mesh()
gauge, has_boots = Station().start(), "--boots" in sys.argv
for day in range(1, 4):
    date = f"2027-01-0{day} " * has_boots
    wet = range(100 * day, 100 * day + 30) if FAULT else range(1440)
    rows = [(f"{date}{it // 60:02}:{it % 60:02}", 0.2 * day * (it in wet)) for it in range(1440)]
    db = sqlite3.connect(ROOT / f"{day}.db")
    db.executescript("create table rain(time, mm); create table boots(day)")
    with db:
        db.executemany("insert into rain values (?, ?)", rows)
        db.executemany("insert into boots values (?)", [(it,) for it in range(day * has_boots * FAULT)])
    db.close()
    (shutil.copy if "--copy" in sys.argv else shutil.move)(ROOT / f"{day}.db", gauge / "day.db")
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) < 3, f"{len(files)} of 3 days are listed; exit {code}; warnings: {str(warnings)[:300]}")
