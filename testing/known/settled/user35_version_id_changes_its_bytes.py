"""A name and a version's id give other bytes, with exit code 0, once one save of that log is retracted.

Right: the same bytes, or exit code 3.
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
gauge, ada = mesh.gauge, mesh.ada
gauge.watch(mesh.logger, "--watch-logs", "*.dat")
for day in 1, 2, 3:
    append(mesh.logger / "level.dat", rows(day, day))
    gauge.settle(0)
version, middle = ada.j("ls", "--names", "gauge/level.dat")[0]["id"], ada.j("ls", "--objects", "gauge/")[1]["id"]
cited = ada("get", "gauge/level.dat", "--version", version).out
assert middle != version and cited == rows(1, 3)
FAULT and ada("retract", middle)
again = ada.may("get", "gauge/level.dat", "--version", version)
verdict((again.rc, again.out) not in [(0, cited), (3, b"")], said(again))
