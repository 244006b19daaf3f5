"""A table has no key, but a column is named `primary_volts`. Its oldest tenth is purged before each `VACUUM`, and each commit
lists the database once more, with no warning.

It breaks Q224 and Q233. The cause is `may_be_keyed_by_row_id` in reader/src/overlap/table_rows.rs, which looks for the letters
`primary` and not for the word. Right: one file is listed. With --control the column is named `volts`.
"""

# Play: 15 s, steady

import sqlite3

from _gate import Station
from _mesh import FAULT, mesh, rows, verdict

mesh()
gauge = Station().start()
for visit in range(5):
    db = sqlite3.connect(gauge / "readings.db")
    db.execute(f"create table if not exists readings(time, record, level, temp, {'primary_' * FAULT}volts)")
    with db:
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(900 + 100 * visit, 100) if visit else rows(0, 1000))
        db.execute("delete from readings where record < ?", [100 * visit])
    db.execute("vacuum")
    db.close()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1, f"{len(files)} files are listed after 5 commits; exit {code}; {str(warnings)[:200]}")
