"""A table of the latest values of 200 channels has its database listed once more at each commit, with no warning, if the
channels are read in turn, so that their times are in order. So it is with `fourth`, where the name follows three columns
that all differ from row to row.

It breaks Q224 and Q231. The cause is `is_of_the_same_channels` in frontends/src/watch/tables.rs. The first table looks like a
day's whose ids begin again, and a cursor has no room for the names of the second.
Right: one file is listed. With --control the key is a name in the first column.
"""

# Play: 15 s, steady

import random
import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict

columns = f"channel {'integer' if FAULT else 'text'} primary key, time, value, noise"
if FAULT and "fourth" in sys.argv:
    columns = "time, value, noise, channel text primary key"
mesh()
gauge = Station().start()
db = sqlite3.connect(gauge / "latest.db")
db.executescript(f"pragma journal_mode=wal; create table latest({columns})")
for minute in range(5):
    values = [(it, f"2027-01-01 00:{minute:02}:00.{it:03}", random.random(), random.random()) for it in range(200)]
    with db:
        db.executemany("insert or replace into latest(channel, time, value, noise) values (?, ?, ?, ?)", values)
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1, f"{len(files)} files are listed after 5 commits; exit {code}; {str(warnings)[:200]}")
