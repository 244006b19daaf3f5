"""A logger spares its card with `locking_mode=exclusive` and `journal_mode=memory`, so it keeps its lock between commits.

Right: each commit is saved once the database holds still, and there is no alert. With --control the locking mode is the usual one.
"""

# Play: 10 s, steady

import sqlite3

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
database = sqlite3.connect(mesh.logger / "readings.db", isolation_level=None)
database.execute(f"pragma locking_mode={'exclusive' if FAULT else 'normal'}")
database.execute("pragma journal_mode=memory")
database.execute("create table readings(time, level)")
late = []
for minute in range(3):
    stamp = f"2027-01-01 00:0{minute}"
    database.execute("insert into readings values (?, 1.42)", [stamp])
    mesh.gauge.settle()
    if stamp.encode() not in mesh.ada.may("get", "gauge/readings.db").out:
        late.append(stamp)
verdict(late or mesh.gauge.alerts(), f"a sync left the commits of {late} unsaved; alerts {mesh.gauge.alerts()}")
