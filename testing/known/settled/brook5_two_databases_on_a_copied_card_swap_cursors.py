"""Two databases in WAL mode were saved while empty. They get readings while the gateway is off, and come back with new inodes, as
on a card that was copied. Each one's own file then has the bytes of the other's last snapshot.

Right: both read with their readings. With --control there is one database.
"""

# Play: 25 s, steady

import sqlite3

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
names = ["north.db", "south.db"][: 1 + FAULT]
databases = [sqlite3.connect(mesh.logger / name) for name in names]
for database in databases:
    database.execute("pragma journal_mode=wal")
mesh.gauge.settle(1.5)
mesh.gauge.stop()
for number, database in enumerate(databases):
    database.execute("create table readings(row)")
    with database:
        database.executemany("insert into readings values (?)", [(it,) for it in rows(number, 300).splitlines()])
copy = shutil.copytree(mesh.logger, mesh.root / "copy")
mesh.logger.rename(mesh.root / "old")
copy.rename(mesh.logger)
mesh.gauge.watch(mesh.logger)
time.sleep(3)
sync = mesh.gauge.may("sync", "--timeout", "10s")
sizes = [len(mesh.ada.may("get", f"gauge/{name}").out) for name in names]
objects, alerts = mesh.gauge.count("held"), mesh.gauge.alerts()
verdict(min(sizes) <= 4096, f"they read as {sizes} bytes; sync exits {sync.rc}; {objects} objects; alerts {alerts}")
