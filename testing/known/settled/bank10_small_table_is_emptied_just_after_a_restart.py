"""A database has eight tables of readings. The gateway restarts, and the next commit empties the one with the fewest rows.

Right: the database stays listed, or the listing warns. With --control the gateway does not restart.
"""

# Play: 15 s, steady

import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, verdict

tables = {"rain": 300} | {f"level{it}": 400 + it for it in range(7)}
mesh()
gauge = Station().start()
for day in range(4):
    if FAULT and day == 3:
        gauge.stop()
        gauge.start()
    db = sqlite3.connect(gauge / "station.db")
    for table in tables:
        db.execute(f"create table if not exists {table}(time, record, value, temp, battery)")
    with db:
        if day == 3:
            db.execute("delete from rain")
        for table, count in tables.items():
            db.executemany(f"insert into {table} values (?, ?, ?, ?, ?)", rows(count * day, count))
    db.close()
    gauge.sync()

files, code, warnings = gauge.mirror()
records = set()
for name, data in files.items():
    (ROOT / name).write_bytes(data)
    records |= set(sqlite3.connect(ROOT / name).execute("select record from rain"))
verdict(
    len(records) < 1200 and not warnings,
    f"{len(records)} of 1200 readings are listed; exit {code}; {str(warnings)[:200]}",
)
