"""A day's SQLite database is copied over the last day's, and has more commits.

Right: each day is listed. --control renames each day's file into place.
"""

# Play: 20 s, race

import shutil
import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, verdict

mesh()
gauge = Station().start()
for day in range(3):
    db = sqlite3.connect(ROOT / f"day{day}.db")
    db.execute("create table readings(time, record, level, temp, battery)")
    for hour in range(22 + day):
        with db:
            db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(288 * day + 12 * hour, 12))
    db.close()
    (shutil.copy if FAULT else shutil.move)(ROOT / f"day{day}.db", gauge / "export.db")
    gauge.sync()
files, code, warnings = gauge.mirror()
records = set()
for name in filter(lambda it: it.endswith(".db"), files):
    (ROOT / name).write_bytes(files[name])
    records.update(sqlite3.connect(ROOT / name).execute("select record from readings"))
verdict(
    len(records) < 828,
    f"{len(records)} of 828 readings, in {sorted(files)}; exit {code}, {len(warnings)} warnings",
)
