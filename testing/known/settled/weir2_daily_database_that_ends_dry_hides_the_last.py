"""A day's SQLite database hides the last day's, though it lacks that day's readings.

A rain gauge makes a new database each day, with a row for each time of day, and renames it onto `day.db`. Each day has
other rain, and ends dry. Only the last day is listed. Before the fix of rows10, each day was.
With --boots the rows have dates, and no two days share one, but a table of the logger's starts gains a row each day.
With --copy the file is copied into place. The earlier days are then hidden with no warning, as in rows10.

It breaks P33 and P60. The cause is `fate_of` in frontends/src/watch/tables.rs. It gives `GoOn` if any one table has its
last row still, or has grown, whatever has become of all other rows. `of_databases` in succession.rs takes that for
a later copy even of another inode. Right: each day stays listed. With --control each day ends with other rain.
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
