"""A logger replaces its 288 dated readings each day. On about one day in sixteen the day before leaves the listing, with a
warning, though the two share no time and no record number. With `short` there are 48 readings a day, and nothing warns.

It breaks P33 and Q232, and is left24 and quay13 again. The cause is `keeps_a_column` in frontends/src/watch/tables.rs. It compares
sums of CRCs. A CRC is linear, so two runs of consecutive numbers often have the same sum, and pass for the same names.
Right: both days are listed, or at least a short one warns. With --control the record numbers begin one later.
"""

# Play: 10 s, steady

import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, mesh, rows, verdict

count = 48 if "short" in sys.argv else 288
mesh()
gauge = Station().start()
for day in range(2):
    db = sqlite3.connect(gauge / "today.db")
    db.execute("create table if not exists readings(time, record, level, temp, battery)")
    with db:
        db.execute("delete from readings")
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(10_000 + (not FAULT) + count * day, count))
    db.close()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(
    len(files) < 2 and (count == 288 or not warnings),
    f"{len(files)} of 2 days are listed; exit {code}; {str(warnings)[:200]}",
)
