"""A gateway's folder is put back from an image that is older than the logger's present file. The logger's folder is not
touched, and it rotates that file while the gateway is off. Every row reads under some name, but a read warns of lost
rows.

Right: no warning, as when the gateway's folder is left alone (--control).
"""
# Play: 12 s, race

from _slow_logger import append, rows

from ..mesh import Mesh, image, restore
from ..outcome import FAULT, said, verdict


def log(first):
    for row in [first, first + 1]:
        append(file, rows(row, row))
        mesh.until_reads("gauge/level.csv", rows(first, row))


with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
    gauge.start(*flags)
    log(0)
    gauge.stop()
    earlier = image(gauge)
    gauge.start(*flags)
    file.rename(file.with_name("monday.csv"))
    mesh.until_reads("gauge/monday.csv", rows(0, 1))
    log(10)
    gauge.stop()
    if FAULT:
        restore(gauge, earlier)
    file.rename(file.with_name("tuesday.csv"))
    file.write_bytes(rows(20, 20))
    gauge.start(*flags)
    mesh.until_reads("gauge/tuesday.csv", rows(10, 11))
    mesh.until_reads("gauge/level.csv", rows(20, 20))
    read = mesh.read("gauge/level.csv")
    verdict(not read.stderr, f"the read gave {said(read)}")
