"""Each VACUUM that shrinks a database with a write-ahead log lists it once more, so readings are there twice with no
warning.

A logger keeps its readings and a queue in one SQLite database in WAL mode. It empties the queue and runs VACUUM. No
reading is deleted. 3246982c lists one file. Today's program takes the shorter file for another database, and `get
-r` gives readings~HEX.db beside readings.db, with exit 0. Of three such copies, two have no warning, and one has.

It breaks READING.md ("a station's files together have each row once") and WATCHING.md ("Later commits to one
database"). Right: one file, or a warning for each copy. --control runs no VACUUM.
"""

# Play: 20 s, race

import collections
import os
import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, verdict


def change(*statements, day=None):
    db = sqlite3.connect(gauge / "readings.db")
    db.executescript(
        "pragma journal_mode=wal; create table if not exists queue(body);"
        "create table if not exists readings(time, record, level, temp, battery);" + ";".join(statements)
    )
    if day is not None:
        with db:
            db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(288 * day, 288))
            db.execute("insert into queue values (?)", (os.urandom(50_000),))
    db.close()
    gauge.sync()


mesh()
gauge = Station().start()
for day in range(3):
    change(day=day)
    change("delete from queue", *["vacuum"] * FAULT)
files, code, warnings = gauge.mirror()
counts = collections.Counter()
for name in filter(lambda it: it.endswith(".db"), files):
    (ROOT / name).write_bytes(files[name])
    counts.update(sqlite3.connect(ROOT / name).execute("select record from readings"))
silent = [name for name in files if "~" in name and not any(name in it for it in warnings)]
verdict(
    counts.total() > len(counts) and silent,
    f"{counts.total()} readings for the logger's 864, in {sorted(files)}; exit {code}, no warning names {silent}",
)
