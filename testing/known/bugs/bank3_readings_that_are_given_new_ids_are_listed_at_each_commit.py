"""A script collects a logger's whole table again each time, with `insert or replace`. Each commit lists the database once more,
with no warning, so the first readings are in every file. Each state has every reading of the one before.

The table is `readings(id integer primary key, time unique, ...)`, so a reading that is replaced gets a new id.

It breaks Q224 and Q233. The cause is the fix of quay1: `TableRow::each` in reader/src/overlap/table_rows.rs hashes the `rowid`
of any table with an integer key, so `fate_of` finds no earlier row. Right: one file is listed, as before that
fix. With --control the table has no id.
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
