"""A script collects a logger's whole table again each time, with `insert or replace`, which gives each reading a new id.

Right: one file is listed. With --control the table has no id.
"""

# Play: 15 s, steady

import sqlite3

from _gate import Station
from _mesh import FAULT, mesh, rows, verdict

mesh()
gauge = Station().start()
for visit in range(5):
    db = sqlite3.connect(gauge / "readings.db")
    db.execute(f"create table if not exists readings({'id integer primary key, ' * FAULT}time unique, record, level, temp, volts)")
    with db:
        db.executemany(
            "insert or replace into readings(time, record, level, temp, volts) values (?, ?, ?, ?, ?)",
            rows(0, 1000 + 100 * visit),
        )
    db.close()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1, f"{len(files)} files are listed after 5 commits; exit {code}; {str(warnings)[:200]}")
