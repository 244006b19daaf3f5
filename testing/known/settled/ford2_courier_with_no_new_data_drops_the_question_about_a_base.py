"""A courier's file that has no new data never gets its question about a base answered, so the delta stays unconfirmed.

A gateway can ask about a delta only on the trip after the delta's own. If that trip carries nothing else, a laptop whose node
is not running imports it before it has reached any archive: nothing in the file makes it go online. `CarriedBases::advance`
(sync/src/courier/bases.rs) then finds nobody to ask, and clears the question. Every command exits 0. So `watch-delete` keeps
the file trip after trip, and a base that has rotted is never noticed, nor its watched file sent whole. That breaks P63, and
is what the fix of left22 leaves.

Right: `import` goes online for a question, and waits for an archive. With --control the laptop's node is running.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
gauge, table, file = mesh.gauge, bytearray(os.urandom(300_000)), mesh.logger / "table.bin"
gauge("sync")
Firewall([gauge], [])
FAULT or mesh.ada.start()("sync")


def trip():
    gauge("export", "--offline", mesh.root / "out")
    mesh.ada("import", mesh.root / "out")
    mesh.ada("export", mesh.root / "back")
    gauge("import", mesh.root / "back")


gauge.watch(mesh.logger, "--watch-delete", "--watch-finished-after", "1s")
gauge.put("table.bin", bytes(table))
trip()
table[1000:1100] = os.urandom(100)
file.write_bytes(table)
until(lambda: gauge.count("unreplicated"), "the file is not saved")
for _ in range(5):
    trip()
    within(3, lambda: not file.exists())
assert mesh.ada("get", "gauge/table.bin").out == table
verdict(file.exists(), f"after five trips the file is deleted: {not file.exists()}; alerts {gauge.alerts()}")
