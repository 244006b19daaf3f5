"""A table of the latest values of 200 channels has its database listed once more at each commit, with no warning.

The table is `latest(channel integer primary key, time, value)`. With `fourth`, the channel is a name in its fourth column. With
its name in one of the first three, it is one file, as each was before the fix of left24.

It breaks Q224 and Q231, and is weir3 again. The cause is `was_a_log` in frontends/src/watch/tables.rs, which takes a long table
for a log unless it `keeps_a_column`. That sees only the first three columns, and an integer key is NULL in each record.
Right: one file is listed. With --control the key is a name in the first column.
"""

# Play: 15 s, steady

import random
import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict

columns = "channel integer primary key, time, value" if FAULT else "channel text primary key, time, value"
if FAULT and "fourth" in sys.argv:
    columns = "time, value, quality, channel text primary key"
mesh()
gauge = Station().start()
db = sqlite3.connect(gauge / "latest.db")
db.executescript(f"pragma journal_mode=wal; create table latest({columns})")
for minute in range(5):
    values = [(it, f"2027-01-01 00:{minute:02}:00", random.random()) for it in range(200)]
    with db:
        db.executemany("insert or replace into latest(channel, time, value) values (?, ?, ?)", values)
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1, f"{len(files)} files are listed after 5 commits; exit {code}; {str(warnings)[:200]}")
