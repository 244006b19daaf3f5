"""A gateway that only couriers reach learns that nobody can read a version of a file. That went as a delta, and its
base has rotted on every archive. It once told nobody, against P98.

Right: `import` exits 3, the file goes whole, and `import` then exits 0. With --control nothing rots.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
gauge, table = mesh.gauge, bytearray(os.urandom(300_000))
gauge("sync")
Firewall([gauge], [])
gauge.watch(mesh.logger)


def trip():
    """Whether the gateway has complained."""
    gauge.put("note.txt", os.urandom(50))
    export = gauge.may("export", "--offline", mesh.root / "out")
    mesh.ada.may("import", mesh.root / "out")
    mesh.ada("export", mesh.root / "back")
    back = gauge.may("import", mesh.root / "back")
    return not is_silent(export) or not is_silent(back) or bool(gauge.alerts())


gauge.deliver(mesh.logger / "table.bin", table)
trip()
mesh.spread()
for large in list(mesh.root.glob("a[0-9]/data/large/*")) * FAULT:
    flip(large)
table[1000:1100] = os.urandom(100)
gauge.deliver(mesh.logger / "table.bin", table)
is_told = any([trip() for _ in range(4)])
read, goes_on = mesh.ada.may("get", "--stale", "gauge/table.bin"), trip()
verdict(
    read.out != table or is_told != FAULT or goes_on,
    f"the gateway tells: {is_told}, and still does after the cure: {goes_on}; get --stale exits {read.rc}",
)
