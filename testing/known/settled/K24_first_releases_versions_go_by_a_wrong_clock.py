"""A gateway of the first release saves a name, and again on a new card that has synced, but whose clock is a day
behind. After the upgrade, a read gives the older version with no warning.
That breaks P29 and P31.

Right: the later version, or a warning.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh(program=old("bdbcb7d"))
mesh.gauge.put("level.txt", b"old", "--wait")
mesh.gauge.wipe()
mesh.gauge("sync")
mesh.gauge.wrap, mesh.gauge.env = ["faketime", "-f", "-1d"] * FAULT, {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}
mesh.gauge.put("level.txt", b"new")
mesh.gauge.wrap = []
mesh.gauge("sync")
for node in mesh.nodes:
    node.program = BIN
    node.p and node.restart()
mesh.settle()
read = mesh.ada.may("get", "gauge/level.txt")
verdict(is_silent(read) and read.out != b"new", f"get: {said(read)}")
