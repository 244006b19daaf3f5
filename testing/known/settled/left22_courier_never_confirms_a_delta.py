"""A gateway that only couriers reach saves a file as a delta of one that went on an earlier trip. No courier can confirm
that delta. Once the gateway has restarted, `watch-delete` deletes nothing more, so the logger's card fills.

It is what the fix of K1 leaves, and breaks P63. Right: a later file is deleted once a courier has brought back word of
it. With --control the second file is not like the first.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge, table = mesh.gauge, bytearray(os.urandom(300_000))
gauge("sync")
Firewall([gauge], [])
watch = lambda: gauge.watch(mesh.logger, "--watch-delete", "--watch-finished-after", "1s")


def trip(name):
    until(lambda: gauge.count("unreplicated"), "the file is not saved")
    gauge("export", "--offline", mesh.root / f"{name}.out")
    mesh.ada("import", mesh.root / f"{name}.out")
    mesh.ada("export", mesh.root / f"{name}.back")
    gauge("import", mesh.root / f"{name}.back")


watch()
gauge.deliver(mesh.logger / "table.bin", table)
# A file that is open is not deleted, so the next can rest on it.
held = open(mesh.logger / "table.bin")
trip("first")
table[-100:] = os.urandom(100)
gauge.deliver(second := mesh.logger / "second.bin", table if FAULT else os.urandom(300_000))
trip("second")
within(30, lambda: not second.exists()) or verdict(True, "a delta is not confirmed by its own trip")
watch()
file = mesh.logger / "survey.bin"
file.write_bytes(os.urandom(30_000))
trip("third")
is_deleted = within(30, lambda: not file.exists())
assert mesh.ada("get", "gauge/survey.bin").out
verdict(not is_deleted, f"the file is on the archives, and is deleted: {is_deleted}; alerts {gauge.alerts()}")
