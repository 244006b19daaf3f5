"""With `watch-delete`, rot in one unrelated unsent object has each live log saved again whole, though all its rows were
replicated long before. If an admin had retracted some of its rows, the log is then in conflict, and `get` exits 3.
In 3246982c it read as before. That breaks P9 ("costs only the damaged records") and P58.

Right: the log is left alone, as it is without `watch-delete` (--control).
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, flags = mesh.gauge, ["--watch-delete"] * FAULT
radio = Firewall([gauge], mesh.A)
gauge.watch(mesh.logger, *flags)
gauge("sync")
for first in 1, 11, 21:
    append(mesh.logger / "level.csv", rows(first, first + 9))
    until(lambda: mesh.ada.may("get", "gauge/level.csv").out == rows(1, first + 9), "the rows do not arrive")
(wrong,) = [it["id"] for it in mesh.ada.j("ls", "--objects", "gauge/") if mesh.ada("get", it["id"]).out == rows(11, 20)]
mesh.ada("retract", wrong)
before = mesh.ada("get", "gauge/level.csv").out
radio.allow([])
gauge.put("other.bin", os.urandom(20_000))
gauge.stop()
rot_unsent(gauge)
radio.allow(mesh.A)
gauge.watch(mesh.logger, *flags)
until(lambda: "saved_lost" in gauge.alerts(), "the rot is not found")
gauge.may("sync"), gauge("write-off"), gauge.settle()
mesh.ada.may("write-off", "gauge", "--yes")
read = mesh.ada.may("get", "gauge/level.csv")
verdict(read.out != before, f"{len(mesh.ada.j('ls', '--objects', 'gauge/', ok=False))} objects; get: {said(read)}")
