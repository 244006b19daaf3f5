"""A file of over 4 MiB grows all year, and an early row in it is corrected (or a count in its header). The file never
rests, so the gateway never looks back: a read gives the old row with all the new ones, which the file never held, with
exit 0 and no word. WATCHING.md lists this as a limit.

Right: it is noticed within a few times --watch-finished-after, as for a file that is not lines. (--control: the file is
short.)
"""

import itertools
import time

from ..links import in_background
from ..mesh import Mesh, append, pause, resume, rows
from ..outcome import FAULT, said, until, verdict


def keep_logging(file):
    for row in itertools.count():
        append(file, rows(row, row))


with Mesh() as mesh:
    (gauge,), folder = mesh.usual(), mesh.folder()
    file = folder / "level.csv"
    file.write_bytes(b"offset,0.00\n" + rows(1, 400_000 if FAULT else 400))
    start = file.read_bytes()
    in_background(keep_logging, file)
    gauge.start("--watch", folder, "--watch-interval", "1s", "--watch-finished-after", "4s")
    until(lambda: mesh.read("gauge/level.csv").stdout.startswith(start), "the file does not arrive")
    pause(gauge)  # The edit and the next row come between two scans.
    with open(file, "r+b") as edited:
        edited.write(b"offset,0.25\n")
    append(file, rows(0, 0))
    resume(gauge)
    time.sleep(24)
    gauge.call("sync")
    run = mesh.read("gauge/level.csv")
    verdict(
        run.returncode or run.stderr or run.stdout.startswith(b"offset,0.25"),
        f"after six times the wait it begins {run.stdout[:12]}: {said(run)}",
    )
