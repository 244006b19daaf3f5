"""The first release is killed between saving a part and noting that, so it saves those rows again. The file reads
cleanly until the upgrade. From its next row on, every read says that "another disk went on with this file", for good,
and S3 refuses such a file. There was one disk. WATCHING.md: after an upgrade "files go on from where they were".

Right: no warning. (--control: no crash.)
"""

import shutil
import signal
import time

from ..mesh import PROGRAM, Mesh, append, first_release, rows
from ..outcome import FAULT, said, verdict

with Mesh(first_release()) as mesh:
    (gauge,), folder = mesh.usual(), mesh.folder()
    file, cursors, watch = (
        folder / "level.csv",
        gauge.dir / "data" / "watch",
        ["--watch", folder, "--watch-interval", "100ms"],
    )
    gauge.start(*watch)
    append(file, rows(1, 5))
    mesh.until_reads("gauge/level.csv", rows(1, 5))
    time.sleep(1)
    shutil.copytree(cursors, mesh.root / "cursors")
    append(file, rows(6, 7))
    mesh.until_reads("gauge/level.csv", rows(1, 7))
    gauge.stop(signal.SIGKILL)
    if FAULT:  # As if the kill had come just before the note.
        shutil.rmtree(cursors)
        shutil.copytree(mesh.root / "cursors", cursors)
    append(file, rows(8, 9))
    gauge.start(*watch)
    mesh.until_reads("gauge/level.csv", rows(1, 9))
    for node in mesh.nodes:
        node.stop()
        node.program = PROGRAM
    for archive in mesh.archives:
        archive.start()
    gauge.start(*watch)
    for row in 10, 11, 12:
        append(file, rows(row, row))
        gauge.call("sync")
    mesh.until_reads("gauge/level.csv", rows(1, 12))
    run = mesh.read("gauge/level.csv")
    verdict(not run.stderr, said(run))
