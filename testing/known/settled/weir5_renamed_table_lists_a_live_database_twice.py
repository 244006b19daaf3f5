"""A live SQLite database is listed twice once its logger renames a table, though it has every row still.

At midnight a logger renames the table `today` after the day, and makes another. It has the database open all along.
The state before that commit stays listed beside the database, so its rows are there twice, and each listing warns until
an admin settles it. Before the fix of rows10 it was one file.

It breaks P20 and P58. The cause is `Tables::of` in frontends/src/watch/tables.rs, which looks for a table's rows only
under its name. Right: one file, and no warning. With --control the table keeps its name.
"""

# Play: 10 s, steady

import sqlite3

from _gate import Station
from _mesh import FAULT, mesh, rows, verdict

mesh()
gauge = Station().start()
db = sqlite3.connect(gauge / "level.db")
db.execute("create table today(time, record, level, temp, battery)")
for first in (0, 144):
    with db:
        db.executemany("insert into today values (?, ?, ?, ?, ?)", rows(first, 144))
    gauge.sync()
renaming = "alter table today rename to monday; create table today(time)" if FAULT else "create table tuesday(time)"
db.executescript(f"begin; {renaming}; commit")
gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1, f"`get -r` gives {sorted(files)}; exit {code}; warnings: {str(warnings)[:200]}")
