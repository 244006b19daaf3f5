"""Each day's database, whose table is keyed by time, is moved over the last. With --card each is saved by a new card.

Right: each day is listed. With --control the time is no key.
"""

# Play: 10 s, steady

import shutil
import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, ROOT, mesh, verdict

mesh()
gauge = Station().start()
for day in range(1, 4):
    if "--card" in sys.argv and day > 1:
        gauge.stop()
        shutil.rmtree(ROOT / "gauge/data")
    db = sqlite3.connect(ROOT / f"{day}.db")
    db.execute(f"create table tips(time integer {'primary key' * FAULT}, mm real)")
    with db:
        times = range(1_780_000_000 + 86_400 * day, 1_780_050_000 + 86_400 * day, 600 // day)
        db.executemany("insert into tips values (?, 0.2)", [(it,) for it in times])
    db.close()
    shutil.move(ROOT / f"{day}.db", gauge / "day.db")
    if "--card" in sys.argv and day > 1:
        gauge.start()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) < 3, f"{len(files)} of 3 days are listed; exit {code}; warnings: {str(warnings)[:300]}")
