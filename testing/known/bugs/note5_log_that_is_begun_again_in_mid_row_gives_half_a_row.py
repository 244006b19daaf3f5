"""Each look finds a log in the middle of its first row, before and after it is begun again. It passes for a table that is written whole,
so half a row is saved at once. Readers get 12 for 1234, with no warning (P59, P170).

Right: the half is left out, or the read warns of it. With --control the log is not begun again.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
log = mesh.logger / "level.csv"
mesh.gauge.watch(mesh.logger)
for day in (1, 2, 3) if FAULT else (3,):
    log.write_bytes(b"time,level\n2026-06-0%d 00:00:00,12" % day)
    mesh.gauge.settle(2)
read = mesh.ada.may("get", "gauge/level.csv")
verdict(is_silent(read) and read.out.endswith(b",12"), f"the logger has yet to write the rest of 1234, and get gives {said(read)}")
