"""A gateway's card is wiped, and its log is meanwhile merged into the middle of a table of 40 MB, under the same name. Both files are listed.
A read seeks shared rows only in 16 MiB at either end, so it gives the old file with no word of them (P58).

Right: it warns, at least that the search was cut short. With --control the table is small.
"""

# Play: 60 s, race, heavy

from _known import *

mesh = Mesh()
gauge, log, side = mesh.gauge, mesh.logger / "level.csv", 550_000 if FAULT else 1000
gauge.configure("no-compress = true")
gauge.watch(mesh.logger)
for first in side, side + 50:
    append(log, rows(first, first + 49))
    gauge.settle()
gauge.wipe()
gauge("sync")
log.write_bytes(table := rows(0, 2 * side))
gauge.watch(mesh.logger)
until(lambda: gauge.settle() and mesh.ada.may("get", "--stale", "gauge/level.csv").out == table, "the table does not arrive", 120)
(aside,) = [it["name"] for it in mesh.ada.j("ls", "--names", "gauge/") if "~" in it["name"]]
read = mesh.ada.may("get", aside)
verdict(is_silent(read) and read.out in table, f"get {aside}: {said(read)}")
