"""A log that was first seen with its rows ends in half a row, and reads rightly warn. The logger then adds three more bytes of that row.
It still ends in half a row, `9.` for 9.79, and now nothing warns.

That breaks P59 and WATCHING.md's "reads warn if it is shorter than the rows before it". The cause is `is_written_whole` in
frontends/src/watch/tracker/cutting.rs. Saving the first half sets `ends_open`, and is no growth, so the log passes for a file that is
written whole, and `is_torn` is false. Right: it still warns, as it does if a look has seen the log gain a whole row (--control).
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
