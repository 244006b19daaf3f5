"""Under --watch-delete, a growing level.bin is deleted. The logger makes it again, adds to it without a pause, and rotates
it before it is saved. The file after that takes the name from the deleted bytes, and no read ever warns.

Right: the bytes are under some name, or a read warns, as it does if the second file holds still first (--control).
"""

import time

from ..mesh import Mesh, append, rows, tree
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.bin"
    quick = ["--watch-interval", "500ms", "--watch-gather-for", "0s", "--watch-finished-after", "5s"]
    gauge.start("--watch", file.parent, "--watch-delete", *quick)
    with file.open("ab"):
        for first in (0, 500):
            append(file, rows(first, first + 499))
            mesh.until_reads("gauge/level.bin", rows(0, first + 499))
    until(lambda: not file.exists(), "the file is not deleted")
    with file.open("ab", buffering=0) as log:
        for row in range(1000, 1200):
            log.write(rows(row, row))
            time.sleep(0.01)
        if not FAULT:
            mesh.until_reads("gauge/level.bin", rows(1000, 1199))
        file.rename(file.with_name("level-1.bin"))
    mesh.until_reads("gauge/level-1.bin", rows(1000, 1199))
    append(file, rows(2000, 2000))
    mesh.until_reads("gauge/level.bin", rows(2000, 2000))
    run = mesh.admin.call("get", "-r", "gauge/", "-o", mesh.root / "all", check=False)
    is_there = any(rows(0, 999) in it for it in tree(mesh.root / "all").values())
    verdict(is_there or run.stderr, f"the first file's bytes are under no name: {said(run)}", is_race=True)
