"""A gateway's card, with the logger's folder on it, is put back from an image that is older than a rotation. The logger adds
a row, and then rotates the file while the gateway watches. The rows that the old card had sent are now under no name,
and no read warns.

Right: a warning that names the version which has them, as before that last rotation (--control).
"""

import shutil

from ..mesh import Mesh, append, image, restore, rows
from ..outcome import FAULT, said, verdict


def log(first, last):
    for row in [first, last]:
        append(file, rows(row, row))
        mesh.until_reads("gauge/level.csv", file.read_bytes())


with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    quick = ["--watch", file.parent, "--watch-interval", "100ms", "--watch-gather-for", "0s"]
    gauge.start(*quick)
    log(0, 1)
    gauge.call("sync")
    gauge.stop()
    card, folder = image(gauge), shutil.copytree(file.parent, mesh.root / "older")
    gauge.start(*quick)
    file.rename(file.with_name("level.csv.1"))
    log(10, 11)
    gauge.call("sync")
    gauge.stop()

    restore(gauge, card)
    shutil.rmtree(file.parent)
    shutil.copytree(folder, file.parent)
    gauge.call("sync")
    gauge.start(*quick)
    log(20, 21)
    if FAULT:
        file.rename(file.with_name("level.csv.1"))
        log(30, 31)
    gauge.call("sync")
    read = mesh.admin.call("get", "-r", "gauge/", "-o", mesh.root / "all", check=False)
    has_rows = any(rows(10, 11) in copy.read_bytes() for copy in (mesh.root / "all/gauge").iterdir())
    verdict(has_rows or b"conflict" in read.stderr, f"rows 10 and 11 are in no file, and `get -r` gave {said(read)}")
