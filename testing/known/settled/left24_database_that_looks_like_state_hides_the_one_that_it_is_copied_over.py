"""A day's SQLite database is copied over the last day's, with more commits, as many rows, and the same values in one column.

Right: each day is listed. With --control a look finds the last day's deleted first.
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
    with db:
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(288 * day, 288))
    for _ in range(1 + day):
        with db:
            db.execute("update readings set level = rowid, temp = temp + 1")
    db.close()
    if not FAULT:
        (gauge / "export.db").unlink(missing_ok=True)
        gauge.sync(2)
    shutil.copy(ROOT / f"day{day}.db", gauge / "export.db")
    gauge.sync()
files, code, warnings = gauge.mirror()
records = set()
for name in filter(lambda it: it.endswith(".db"), files):
    (ROOT / name).write_bytes(files[name])
    records.update(sqlite3.connect(ROOT / name).execute("select record from readings"))
verdict(
    len(records) < 864,
    f"{len(records)} of 864 readings, in {sorted(files)}; exit {code}, {len(warnings)} warnings",
)
