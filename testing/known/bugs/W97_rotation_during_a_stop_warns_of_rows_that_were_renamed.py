"""Under --watch-delete, level.csv.1 is deleted. While the gateway is stopped, the logger renames level.csv to level.csv.1
and begins a new level.csv. Reads of level.csv then warn that it has lost rows, though level.csv.1 has them all. That breaks
"there is no warning if the old file was renamed".

Right: only level.csv.1 warns, as it does if the gateway runs throughout (--control).
"""

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    rotated = file.with_name("level.csv.1")
    rotated.write_bytes(rows(0, 999))
    quick = ["--watch-interval", "200ms", "--watch-gather-for", "0s", "--watch-finished-after", "1s"]
    gauge.start("--watch", file.parent, "--watch-delete", *quick)
    until(lambda: not rotated.exists(), "the file is not deleted")
    # An open file is not deleted.
    with file.open("ab"):
        append(file, rows(1000, 1999))
        mesh.until_reads("gauge/level.csv", rows(1000, 1999))
        if FAULT:
            gauge.stop()
        file.rename(rotated)
        append(file, rows(2000, 2000))
        if FAULT:
            gauge.start("--watch", file.parent, "--watch-delete", *quick)
        mesh.until_reads("gauge/level.csv.1", rows(1000, 1999))
        mesh.until_reads("gauge/level.csv", rows(2000, 2000))
    read = mesh.read("gauge/level.csv")
    verdict(not read.stderr, f"the read gave {said(read)}")
