"""A part of a watched log rots on every archive, and its gateway saves the log again unasked. An admin then retracts that part.
Reads of the log once exited with 3 for a conflict, and the version that they offered had the retracted rows. That broke P44.

Right: the log reads without the retracted rows. With --control nothing rots.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge, ada, log = mesh.gauge, mesh.ada.start(), mesh.logger / "level.csv"
flags = [mesh.logger, "--disk-budget", "1kB"]
append(log, rows(0, 99))
gauge.watch(*flags)
gauge.settle()
ids = lambda: {it["id"] for it in ada.j("ls", "--objects", "gauge/")}
good = ids()
append(log, noise(5_000_000))
gauge.settle(2)
junk = ids() - good
append(log, rows(100, 199))
gauge.settle()
gauge.watch(*flags)
until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
gauge.stop()
mesh.spread()
for large in list(mesh.root.glob("a[0-9]/data/large/*")) * FAULT:
    flip(large)
for archive in mesh.A:
    archive.may("verify")
mesh.settle()
gauge.watch(*flags)
for _ in range(2):
    sync = gauge.may("sync", limit=600)
ada("retract", *junk)
read = ada.may("get", "gauge/level.csv")
verdict(read.out != rows(0, 199), f"sync exits {sync.rc}; get: {said(read)}")
