"""A gateway that only couriers reach boots forty times from one image, and each time saves a name. It then keeps its disk, takes in
a courier's file, and saves the name again, three times over. That stays a conflict until an admin runs `settle` (P38).

Right: a write after an import ends the conflict, as it does after two such boots (--control).
"""

# Play: 30 s, race

from _known import *

mesh = Mesh()
ada, gauge, stick = mesh.ada.start(), mesh.gauge, mesh.root / "stick"
Firewall([gauge], [])
card = gauge.image()


def send(data):
    gauge.put("level.txt", data)
    gauge("export", "--offline", stick), ada("import", stick)


for boot in range(40 if FAULT else 2):
    gauge.restore(card)
    send(b"%d" % boot)
for _ in range(3):
    ada("sync"), ada("export", stick), gauge("import", stick)
    send(b"latest")
read = ada.may("get", "gauge/level.txt")
verdict(read.rc and "conflict" in read.err, f"get: {said(read)}")
