"""A logger adds each full buffer to level.csv.gz as a gzip member, so a row can lie in two. `tail --follow` printed its second half
as a row.

Right: each ended row is one that the logger wrote. With --control the buffer ends with a row.
"""

# Play: 15 s, race

import gzip

from _known import *

mesh = Mesh()
mesh.ada.start()
mesh.gauge.watch(mesh.logger)
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
text, cut = rows(1, 60), len(rows(1, 30)) + 25 * FAULT
for buffer, count in (text[:cut], 30), (text[cut:], 60):
    append(mesh.logger / "level.csv.gz", gzip.compress(buffer))
    until(lambda count=count: mesh.gauge.settle() and len(lines) >= count, "the rows are not printed")
ended, written = {it["row"] for it in lines if it["ended"]}, set(text.decode().splitlines())
verdict(ended != written, f"never printed: {written - ended}; printed as whole rows: {ended - written}")
