"""A log that was first seen with its rows ends in half a row, and reads warn. The logger then adds three more bytes of that row.

Right: reads still warn. With --control a look has seen the log gain a whole row.
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh()
log, row = mesh.logger / "level.csv", rows(31, 31)
append(log, rows(1, 30 if FAULT else 20))
mesh.gauge.watch(mesh.logger, "--watch-finished-after", "2s")
mesh.gauge.settle()
if not FAULT:
    append(log, rows(21, 30))
    mesh.gauge.settle()
reads = []
for start, end in (0, 22), (22, 25):
    append(log, row[start:end])
    until(
        lambda end=end: mesh.gauge.settle() and mesh.ada("get", "gauge/level.csv").out.endswith(row[:end]),
        "it is not saved",
    )
    reads.append(mesh.ada("get", "gauge/level.csv"))
assert "half a row" in reads[0].err, "the first half has no warning"
verdict(is_silent(reads[1]), f"it ends with {reads[1].out[-30:]!r}; {said(reads[1])}")
