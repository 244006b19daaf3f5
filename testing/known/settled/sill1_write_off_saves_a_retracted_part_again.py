"""A retracted part of a watched log rots on every archive, and `write-off` is later run on its gateway, for any reason.
That once had the log saved again, with the retracted rows, and a log that read well then exited with 3. It broke P44 and P20.

Right: the log reads as before, without the retracted rows. With --control `write-off` is not run.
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
ada("retract", *junk)
assert ada("get", "gauge/level.csv").out == rows(0, 199)
gauge.watch(*flags)
until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
gauge.stop()
mesh.spread()
for large in mesh.root.glob("a[0-9]/data/large/*"):
    flip(large)
for archive in mesh.A:
    archive.may("verify")
mesh.settle()
gauge.watch(*flags)
gauge.settle(2), gauge.settle(2)
assert ada("get", "gauge/level.csv").out == rows(0, 199)
if FAULT:
    gauge("write-off")
for _ in range(3):
    time.sleep(2)
    sync = gauge.may("sync", "--timeout", "10s")
read = ada.may("get", "gauge/level.csv")
verdict(read.out != rows(0, 199), f"sync exits {sync.rc}; get: {said(read)}")
