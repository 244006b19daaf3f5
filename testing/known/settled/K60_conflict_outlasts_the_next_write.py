"""A gateway boots forty times from one image, and each time saves a name before it has heard of its earlier lives. It then
keeps its disk, syncs, and saves the name again. That stays a conflict, and `get` exits 3, until an admin runs `settle`.
It breaks P38.

Right: the write after a sync ends the conflict, as it does after two such boots (--control).
"""

# Play: 40 s, race

from _known import *

mesh = Mesh()
gauge = mesh.gauge
radio, card = Firewall([gauge], mesh.A), gauge.image()
for boot in range(40 if FAULT else 2):
    gauge.restore(card)
    radio.allow([])
    gauge.put("level.txt", b"%d" % boot)
    radio.allow(mesh.A)
    gauge("sync")
for _ in range(3):
    gauge("sync"), gauge.put("level.txt", b"latest", "--wait")
read = mesh.ada.may("get", "gauge/level.txt")
verdict(read.rc, f"get gives {said(read)}")
