"""A database has four tables of readings, which all grow. The one with the fewest rows is emptied, and goes on.

Right: the database stays listed, or warns. With --control there are three tables.
"""

# Play: 15 s, steady

import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, verdict

tables = {"rain": 300, "level": 400, "wind": 500} | ({"power": 600} if FAULT else {})
mesh()
gauge = Station().start()
for day in range(4):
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
