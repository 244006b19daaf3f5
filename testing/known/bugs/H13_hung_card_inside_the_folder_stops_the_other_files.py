"""A card that is mounted inside the watched folder stops answering. `watch_gone` is raised, but the files beside it are not
saved either, since one thread looks at them all.

Right: the rest goes on.
"""

import os
import subprocess

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, skip_unless, verdict, within

skip_unless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "it needs root and /dev/fuse")
with Mesh() as mesh, open("/dev/fuse", "r+b", buffering=0) as unserved:
    (gauge,), folder = mesh.usual(), mesh.folder()
    (folder / "card").mkdir()
    gauge.start("--watch", folder, "--watch-interval", "200ms", "--watch-gather-for", "0s")
    append(folder / "level.csv", rows(1, 5))
    mesh.until_reads("gauge/level.csv", rows(1, 5))
    if FAULT:
        options = "fd=0,rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-cin", "-t", "fuse", "-o", options, "card", folder / "card"], stdin=unserved, check=True)
    append(folder / "level.csv", rows(6, 6))
    within(20, lambda: mesh.read("gauge/level.csv").stdout == rows(1, 6))
    append(folder / "level.csv", rows(7, 7))
    is_saved = within(30, lambda: mesh.read("gauge/level.csv").stdout == rows(1, 7))
    unserved.close()
    if FAULT:
        subprocess.run(["umount", "--lazy", folder / "card"], check=True)
    verdict(is_saved, "a row of a file beside the hung card is not saved")
