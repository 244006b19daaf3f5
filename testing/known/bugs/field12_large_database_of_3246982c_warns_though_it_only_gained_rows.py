"""Release 3246982c saves a database of over 128 MiB, and again once it has gained a row. After the upgrade such snapshots are
not compared, so every listing warns that rows may be hidden, until an admin runs `settle` (P20).

Right: nothing warns. With --control the database is small.
"""

# Play: 60 s, race, heavy

import sqlite3

from _known import *

mesh = Mesh(program=old("3246982c"))
for count in 135_000 if FAULT else 500, 1:
    database = sqlite3.connect(mesh.logger / "readings.db")
    database.execute("create table if not exists readings(level, note)")
    database.executemany("insert into readings values(?, ?)", ((n / 7, bytes(1000)) for n in range(count)))
    database.commit()
    database.close()
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle(3, 150)
    mesh.gauge.stop()
for node in mesh.nodes:
    node.program = BIN
    node.p and node.restart()
mesh.settle()
assert len(mesh.ada.j("ls", "--versions", "gauge/readings.db")) >= 2
listings = [mesh.ada("ls", "--names", "gauge/") for _ in range(6)]
verdict("gauge/readings.db" in listings[-1].err, f"the sixth listing: {said(listings[-1])}")
