"""While a gateway is stopped, its log gains a bad row and is rotated. An admin retracts that row. The live log then warns of lost rows,
which the rotated name has.

Right: no warning, as with no retraction (--control).
"""
# Play: 12 s, race

from _slow_logger import append, rows

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
    gauge.start(*flags)
    for row in range(2):
        append(file, rows(row, row))
        mesh.until_reads("gauge/level.csv", rows(0, row))
    gauge.stop()
    append(file, rows(2, 2))
    file.rename(file.with_suffix(".csv.1"))
    file.write_bytes(rows(10, 10))
    gauge.start(*flags)
    mesh.until_reads("gauge/level.csv.1", rows(0, 2))
    mesh.until_reads("gauge/level.csv", rows(10, 10))
    if FAULT:
        mesh.admin.call("retract", mesh.admin.lines("ls", "--versions", "gauge/level.csv.1")[0]["id"])
    read = mesh.read("gauge/level.csv")
    verdict(not read.stderr, f"the read gave {said(read)}", is_race=True)
