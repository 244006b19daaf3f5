"""A gateway reports that a file has rotted on its card, and gets a new card. That saves a name before its first sync, and then syncs.
A read of the name exits 3, though it was saved after the loss, until it is saved again or the loss is written off (B14, P38).

Right: it reads. With --control the new card syncs before it saves.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge.put("before.txt", b"1", "--wait")
radio = Firewall([gauge], [])
gauge.put("lost.txt", noise(9000))
rot_unsent(gauge)
radio.allow(mesh.A)
gauge.start()
until(lambda: gauge.may("sync", "--timeout", "5s") and ada.may("get", "gauge/before.txt").rc == 3, "no loss is reported")
gauge.wipe()
FAULT or gauge.may("sync", "--timeout", "20s")
radio.allow([])
gauge.put("level.txt", b"1.42")
radio.allow(mesh.A)
gauge.may("sync", "--timeout", "20s")
assert ada.may("get", "--stale", "gauge/level.txt").out == b"1.42"
read = ada.may("get", "gauge/level.txt")
verdict(read.rc, f"get: {said(read)}")
