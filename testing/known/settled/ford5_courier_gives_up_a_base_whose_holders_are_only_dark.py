"""Under shares, one courier's trip with a third of the archives dark has a gateway give up a delta for good, though nothing is lost.

The holders of the delta's base are off while the laptop imports it. They come back, and the file reads. But once the gateway
had a link, each `sync` exited 3, until the delta was written off. That broke B14 and P20.

Right: `sync` succeeds again. With --control none is dark.
"""

# Play: 40 s, race

from _known import *

mesh = Mesh(12, request=lambda n: ["--room", "1GB"])
gauge, table = mesh.gauge, bytearray(os.urandom(300_000))
mesh.ada("copies", "3", "--yes")
mesh.settle()
gauge("sync")
radio = Firewall([gauge], [])
gauge.watch(mesh.logger)


def trip():
    gauge.put("note.txt", os.urandom(50))
    gauge("export", "--offline", mesh.root / "out")
    mesh.ada.may("import", "--timeout", "15s", mesh.root / "out")
    mesh.ada("export", mesh.root / "back")
    gauge.may("import", mesh.root / "back")


gauge.deliver(mesh.logger / "table.bin", table)
trip()
mesh.spread()
table[1000:1100] = os.urandom(100)
gauge.deliver(mesh.logger / "table.bin", table)
holders = [it for it in mesh.A if list(it.dir.glob("data/large/*"))]
assert 3 <= len(holders) <= 4
for archive in holders * FAULT:
    archive.stop()
trip()
for archive in holders * FAULT:
    archive.start()
mesh.settle()
trip()
radio.allow(mesh.A)
sync = [gauge.may("sync", "--timeout", "30s") for _ in range(2)][-1]
assert mesh.ada("get", "gauge/table.bin").out == table
verdict(sync.rc, f"all archives are back, and the file reads; sync exits {sync.rc}: {sync.err[:120]}")
