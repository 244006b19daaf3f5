"""A logger makes two databases in WAL mode, and gives them their first readings a moment later. Neither's readings are ever
saved until a checkpoint. The gateway sends two objects at each look, `sync` times out, and there is no alert.

It breaks Q216, Q218, P58 and P98. The cause is `find_move` in frontends/src/watch/matching/following.rs. Each database no longer
fits its cursor, but its own file, without its `-wal`, still has the very bytes that the other's cursor has saved. So the two swap
cursors at every look. Right: both read with their readings. With --control there is one database.
"""

# Play: 15 s, steady

import sqlite3
import time

from _gate import Station
from _mesh import FAULT, bm, mesh, rows, status, verdict

mesh()
gauge = Station().start()
names = ["north.db", "south.db"][: 1 + FAULT]
databases = [sqlite3.connect(gauge / name) for name in names]
for db in databases:
    db.execute("pragma journal_mode=wal")
gauge.sync()
for seed, db in enumerate(databases):
    db.execute("create table readings(time, record, level, temp, battery)")
    with db:
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(0, 300, seed))
time.sleep(2)
sync = bm("gauge", "sync", "--timeout", "10s", check=False)
sizes = [len(gauge.get(name)[0]) for name in names]
objects, alerts = status("gauge")["objects"]["held"], gauge.alerts()
verdict(4096 in sizes, f"they read as {sizes} bytes; sync exits {sync.returncode}; {objects} objects; alerts {alerts}")
