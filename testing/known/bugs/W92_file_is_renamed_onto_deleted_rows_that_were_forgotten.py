"""Under --watch-delete, level.csv.1 is deleted, and the gateway then loses its cursors. The logger renames level.csv to
level.csv.1, whose earlier rows drop out of that name with no warning.

Right: a read warns, as it does if the cursors are kept (--control).
"""

import shutil

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    rotated = file.with_name("level.csv.1")
    rotated.write_bytes(rows(0, 999))
    quick = ["--watch-interval", "200ms", "--watch-gather-for", "0s", "--watch-finished-after", "1s"]
    gauge.start("--watch", file.parent, "--watch-delete", *quick)
    until(lambda: not rotated.exists(), "the file is not deleted")
    mesh.until_reads("gauge/level.csv.1", rows(0, 999))
    gauge.stop()
    if FAULT:
        shutil.rmtree(gauge.dir / "data/watch")
    # An open file is not deleted.
    with file.open("ab"):
        append(file, rows(1000, 1999))
        gauge.start("--watch", file.parent, "--watch-delete", *quick)
        mesh.until_reads("gauge/level.csv", rows(1000, 1999))
        file.rename(rotated)
        mesh.until_reads("gauge/level.csv.1", rows(1000, 1999))
    read = mesh.read("gauge/level.csv.1")
    verdict(read.stderr, f"the read gave {said(read)}")
