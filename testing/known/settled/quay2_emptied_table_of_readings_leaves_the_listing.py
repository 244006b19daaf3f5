"""A logger empties its table of readings each night, and all earlier days leave the listing, in silence.

That happens if the SQLite database has any other table of over 4 kB, here a rating curve that never changes.
With --two that is a second table of readings, with a quarter as many rows, which goes on.
With --last there is only one table, and the logger keeps its last row. With none of these, each day stays listed.

It breaks P33, Q224 and WATCHING.md's "A database whose rows have gone stays listed". The cause is `fate_of` in
frontends/src/watch/tables.rs. It gives `Gone` only if no long table goes on, even though a table that had grown `was_emptied`.
`of_databases` in succession.rs then calls `GoOn`, and `Unclear` of an open database, surely the same, so nothing warns.
Right: a database stays listed if a table that grew has lost most of its rows, or at least the listing warns.
With --control there is no rating curve.
"""

# Play: 15 s, steady

import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, verdict

HAS_TWO, KEEPS_LAST = FAULT and "--two" in sys.argv, FAULT and "--last" in sys.argv
mesh()
gauge = Station().start()
db = sqlite3.connect(gauge / "logger.db")
db.executescript("pragma journal_mode=wal; create table readings(a, b, c, d, e); create table other(a, b)")
if FAULT and not (HAS_TWO or KEEPS_LAST):
    db.executemany("insert into other values (?, ?)", [(it / 99, it**1.5 / 7) for it in range(400)])
for half_day in range(6):
    if half_day in (2, 4):
        with db:
            db.execute("delete from readings where b < ?", [600 * half_day - KEEPS_LAST])
        gauge.sync()
    with db:
        new = list(rows(600 * half_day, 600))
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", new)
        db.executemany("insert into other values (?, ?)", [(it[0], it[3]) for it in new[::4] if HAS_TWO])
    gauge.sync()
db.close()
gauge.sync(2)

files, code, warnings = gauge.mirror()
listed = set()
for number, data in enumerate(files.values()):
    (ROOT / f"{number}.db").write_bytes(data)
    listed.update(sqlite3.connect(ROOT / f"{number}.db").execute("select b from readings"))
verdict(len(listed) < 3600 and not warnings, f"{len(listed)} of 3600 rows in {sorted(files)}; exit {code}; {warnings}")
