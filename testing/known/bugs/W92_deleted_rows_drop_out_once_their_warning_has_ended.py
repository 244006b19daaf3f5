"""Under --watch-delete, level.csv reads as a deleted file's rows and then the present file's. The logger compresses and empties
it, and reads warn of the deleted rows. When it does so again the warning ends, though nobody has settled it.

Right: the rows are under some name, or a read warns, as it does after one rotation (--control).
"""

import gzip

from ..mesh import Mesh, append, rows, tree
from ..outcome import FAULT, said, until, verdict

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
        for row in range(1001, 1003 if FAULT else 1002):
            file.with_name(f"level-{row}.gz").write_bytes(gzip.compress(file.read_bytes()))
            file.write_bytes(rows(row, row))
            mesh.until_reads("gauge/level.csv", rows(row, row))
    run = mesh.admin.call("get", "-r", "gauge/", "-o", mesh.root / "all", check=False)
    is_there = any(rows(0, 999) in it for it in tree(mesh.root / "all").values())
    verdict(is_there or run.stderr, f"rows 0 to 999 are under no name: {said(run)}")
