"""Under `--watch-delete` a file of under 4 kB, whose rows have no time, is deleted, and a longer copy of it is then put in the
folder. Its first rows are read twice, with a warning of a join. That breaks P58 (no row is repeated).

Right: each row is read once, as it is if the deleted file was longer than 4 kB (--control).
"""

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict

LAST = 5 if FAULT else 1000


def rows(first, last):
    return b"".join(b"1.%04d\n" % row for row in range(first, last + 1))


with Mesh() as mesh:
    (gauge,), file, copy = mesh.usual(), mesh.folder() / "level.csv", mesh.root / "copy"
    file.write_bytes(rows(0, LAST))
    quickly = ["--watch-interval", "100ms", "--watch-gather-for", "0s", "--watch-finished-after", "1s"]
    gauge.start("--watch", file.parent, "--watch-delete", *quickly)
    until(lambda: not file.exists(), "the file is not deleted")
    copy.write_bytes(rows(0, LAST + 3))
    copy.rename(file)
    until(lambda: mesh.read("gauge/level.csv").stdout.endswith(rows(LAST + 3, LAST + 3)), "the new rows do not arrive")
    read = mesh.read("gauge/level.csv")
    verdict(read.stdout == rows(0, LAST + 3), said(read))
