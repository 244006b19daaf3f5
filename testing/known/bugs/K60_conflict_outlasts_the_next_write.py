"""Two cards of one gateway add different rows to a watched file, and neither has heard of the other. The name stays a
conflict, and `get` exits 3, though the gateway syncs and then saves further rows. Only an admin's `settle` ends that.
It breaks P38.

Right: the next row after a sync ends it. With --control the old card syncs before its logger goes on.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, log = mesh.gauge, mesh.logger / "level.csv"
radio = Firewall([gauge], mesh.A)
append(log, rows(1, 100))
gauge.watch(mesh.logger), gauge.settle(), gauge.stop()
card = gauge.image()
append(log, rows(101, 110))
gauge.watch(mesh.logger), gauge.settle()

gauge.restore(card)
FAULT and log.write_bytes(rows(1, 100))
radio.allow([] if FAULT else mesh.A)
FAULT or gauge("sync")
append(log, rows(201, 210))
gauge.watch(mesh.logger)
FAULT and until(lambda: gauge.count("unreplicated"), "the rows are not saved")
radio.allow(mesh.A)
for row in range(211, 214):
    gauge.settle()
    append(log, rows(row, row))
gauge.settle()
read = mesh.ada.may("get", "gauge/level.csv")
verdict(read.rc, f"get gives {said(read)}")
