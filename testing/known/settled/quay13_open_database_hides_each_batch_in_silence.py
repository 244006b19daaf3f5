"""A logger that keeps its SQLite database open, and replaces all its rows each day, has each earlier day hidden in silence.

One commit deletes yesterday's 300 dated readings, and adds today's. No two days share a row. If the logger closes the
database between commits, the listing warns of the guess. If it keeps its connection, nothing does.

It breaks P33, and THREAT_MODEL.md's "a listing warns of each name under which [a guess] has hidden any other". The cause is
`Some(_) if is_open => Database::Same` in `of_databases`, in frontends/src/watch/succession.rs, which is sure even after
`Fate::Gone`. Right: a long table whose rows have all gone stays listed, or warns. With --control the logger closes it.
"""

# Play: 10 s, steady

import sqlite3

from _gate import Station
from _mesh import FAULT, mesh, rows, verdict

mesh()
gauge, db = Station().start(), None
for day in range(3):
    db = db or sqlite3.connect(gauge / "today.db")
    db.execute("create table if not exists readings(time, record, level, temp, battery)")
    with db:
        db.execute("delete from readings")
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(300 * day, 300))
    if not FAULT:
        db = db.close()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) < 3 and not warnings, f"{len(files)} of 3 days are listed; exit {code}; {str(warnings)[:200]}")
