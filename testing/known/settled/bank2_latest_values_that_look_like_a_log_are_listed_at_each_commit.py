"""A table has the latest values of 200 channels, which are read in turn. With `fourth`, the name follows three columns that all vary.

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
