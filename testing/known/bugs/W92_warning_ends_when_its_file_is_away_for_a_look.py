"""Under --watch-delete, level.csv warns of deleted rows that have dropped out of it. The file is moved away for one look, and
comes back unchanged. The warning ends, though nobody has settled it, and the logger has replaced nothing.

Right: a read still warns, as it does if the file stays (--control).
"""

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, said, setup, until, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    file.write_bytes(rows(0, 999))
    quick = ["--watch-interval", "200ms", "--watch-gather-for", "0s", "--watch-finished-after", "1s"]
    gauge.start("--watch", file.parent, "--watch-delete", *quick)
    until(lambda: not file.exists(), "the file is not deleted")
    # An open file is not deleted.
    with file.open("ab"):
        append(file, rows(1000, 1000))
        mesh.until_reads("gauge/level.csv", rows(0, 1000))
        file.write_bytes(rows(1001, 1999))
        mesh.until_reads("gauge/level.csv", rows(1001, 1999))
        setup(mesh.read("gauge/level.csv").stderr, "there is no warning")
        away = file.rename(file.with_name(".away")) if FAULT else file
        # A file that arrives shows that the gateway has looked.
        append(file.with_name("other.csv"), rows(0, 0))
        mesh.until_reads("gauge/other.csv", rows(0, 0))
        away.rename(file)
        append(file, rows(2000, 2000))
        mesh.until_reads("gauge/level.csv", rows(1001, 2000))
    read = mesh.read("gauge/level.csv")
    verdict(read.stderr, f"the read gave {said(read)}")
