"""A day's SQLite database that is copied over the last day's hides that one with no warning, as if it were proved to be
the same database.

A logger makes a new database each day, with one commit an hour, and runs `cp day.db export.db`. Each has the same
count of commits, and other rows. The gateway calls that a sure overwriting, so `get -r` gives the last day only,
with exit 0 and no warning. With --wal the databases have a write-ahead log. 3246982c does the same: this is what the
fix of gate6 leaves.

It breaks P33, P60 and the CHANGELOG ("No row leaves a listing in silence because of a gateway's guess"). Right: each
day is listed, or the listing warns. --control renames each day's file into place.
"""

# Play: 20 s, race

import shutil
import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, verdict

mesh()
gauge = Station().start()
for day in range(3):
    db = sqlite3.connect(ROOT / f"day{day}.db")
    if "--wal" in sys.argv:
        db.execute("pragma journal_mode=wal")
    db.execute("create table readings(time, record, level, temp, battery)")
    for hour in range(24):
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
    len(records) < 864 and not warnings,
    f"{len(records)} of 864 readings, in {sorted(files)}; exit {code}, {len(warnings)} warnings",
)
