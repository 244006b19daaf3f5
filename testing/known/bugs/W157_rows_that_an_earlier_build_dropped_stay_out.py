"""A gateway of the first release deletes a finished log, and its logger makes that again. After the upgrade the name still
reads as the later rows alone, with no warning. That breaks P31.

Right: all the rows, or a warning, as if the gateway had been upgraded first (--control).
"""

import os

from ..mesh import PROGRAM, Mesh, append, rows
from ..outcome import FAULT, is_honest, said, skip_unless, until, verdict

skip_unless(os.environ.get("BLINDMESH_OLD"), "BLINDMESH_OLD is not set")


def log(first, last):
    append(file, rows(first, last))
    until(lambda: mesh.read("gauge/level.csv").stdout.endswith(rows(last, last)), "the rows do not arrive")


def upgrade():
    for node in mesh.nodes:
        node.program = PROGRAM
    for archive in mesh.archives:
        archive.restart()
    mesh.settle()


with Mesh(os.environ["BLINDMESH_OLD"]) as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    if not FAULT:
        upgrade()
    watching = ["--watch", file.parent, "--watch-interval", "100ms"]
    gauge.start(*watching, "--watch-delete", "--watch-finished-after", "1s")
    log(1, 600)
    until(lambda: not file.exists(), "the file is not deleted")
    gauge.restart(*watching, "--watch-delete")
    log(601, 1200)
    upgrade()
    gauge.restart(*watching, "--watch-delete", "--watch-gather-for", "0s")
    log(1201, 1201)
    read = mesh.read("gauge/level.csv")
    verdict(is_honest(read, rows(1, 1201)), said(read))
