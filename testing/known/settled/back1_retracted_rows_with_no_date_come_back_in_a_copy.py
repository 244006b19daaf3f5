"""An admin retracts some rows of a log that has no dates. They are then read again with no warning, from a copy that the
logger makes while it keeps the log. That breaks P44.

Right: the rows stay hidden, or the read warns. With --control the rows have dates.
"""

# Play: 10 s, race

import re

from _known import *

GOOD, BAD = (re.sub(rb"(?m)^[^,]*,", b"", it) if FAULT else it for it in (rows(1, 10), rows(11, 20)))
mesh = Mesh()
mesh.gauge.watch(mesh.logger)
for some in GOOD, BAD:
    append(mesh.logger / "level.csv", some)
    mesh.gauge.settle()
mesh.ada("retract", [it for it in mesh.ada.j("ls", "--objects", "gauge/") if it["size"]][-1]["id"])
(mesh.logger / "copy.csv").write_bytes(GOOD + BAD)
mesh.gauge.settle(3)
until(lambda: mesh.gauge.may("sync") and mesh.ada.may("get", "gauge/copy.csv").rc != 1, "the copy is not saved")
read = mesh.ada.may("get", "gauge/copy.csv")
verdict(is_silent(read) and BAD in read.out, f"get: {said(read)}")
