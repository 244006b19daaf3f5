"""A card that is mounted inside the watched folder stops answering in the moment between the gateway's trial of it and the
scan. `watch_gone` is raised, but the files beside it are not saved either, since one thread looks at them all.

Right: the rest goes on.
"""

import os
import subprocess

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, skip_unless, verdict, within

skip_unless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "it needs root and /dev/fuse")
with Mesh() as mesh, open("/dev/fuse", "r+b", buffering=0) as unserved:
    (gauge,), folder = mesh.usual(), mesh.folder()
    card, tools = folder / "card", mesh.root / "tools"
    card.mkdir()
    tools.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "card", card], check=True)
    # The gateway tries a card with `sync`. This one always says that the card has just answered.
    (tools / "sync").write_text("#!/bin/sh\n")
    (tools / "sync").chmod(0o755)
    os.environ["PATH"] = f"{tools}:{os.environ['PATH']}"
    gauge.start("--watch", folder, "--watch-interval", "200ms", "--watch-gather-for", "0s")
    append(folder / "level.csv", rows(1, 5))
    mesh.until_reads("gauge/level.csv", rows(1, 5))
    if FAULT:
        options = "fd=0,rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-cin", "-t", "fuse", "-o", options, "card", card], stdin=unserved, check=True)
    append(folder / "level.csv", rows(6, 6))
    within(20, lambda: mesh.read("gauge/level.csv").stdout == rows(1, 6))
    append(folder / "level.csv", rows(7, 7))
    is_saved = within(30, lambda: mesh.read("gauge/level.csv").stdout == rows(1, 7))
    unserved.close()
    for _ in range(1 + FAULT):
        subprocess.run(["umount", "--lazy", card], check=True)
    verdict(is_saved, "a row of a file beside the hung card is not saved")
