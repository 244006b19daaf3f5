"""A logger's card can never be unmounted if the watched folder is a folder *on* it, such as /mnt/card/DCIM.

WATCHING.md says that `umount` finds a card busy "for a minute after the last write. Wait, stop the node, or use umount
--lazy". The gateway closes its files only if the card is mounted on the watched folder or inside it, and not above it.

Right: `umount` works after a minute. --control watches the mount point itself. It needs root.
"""

# Play: 100 s, race

import atexit
import subprocess
import sys
import time

from _mesh import FAULT, LOGGER, bm, csv, mesh, start, verdict, within

if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "card", LOGGER], capture_output=True).returncode:
    print("set-up failed: cannot mount")
    sys.exit(2)
atexit.register(subprocess.run, ["umount", "--lazy", LOGGER], capture_output=True)
(LOGGER / "DATA").mkdir()
(LOGGER / "DATA/level.csv").write_text(csv(0, 10))
mesh()
start("gauge", "--watch", LOGGER / "DATA" if FAULT else LOGGER, "--watch-interval", "1s")
bm("gauge", "sync")
began = time.monotonic()
time.sleep(58)
is_free = within(35, lambda: subprocess.run(["umount", LOGGER], capture_output=True).returncode == 0)
verdict(
    not is_free,
    f"{time.monotonic() - began:.0f} s after the last write, the card is {'unmounted' if is_free else 'still busy'}",
)
