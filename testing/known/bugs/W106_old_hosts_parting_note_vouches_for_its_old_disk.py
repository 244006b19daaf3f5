"""An archive is stopped, and its folder is copied to a new host, where it signs for a write. That host dies, and the old one is
started again, with its old disk and the note in its /run. A second archive comes back empty, and the third is dark.

Right: neither is whole until the third is back, so a read does not say that it has all that was replicated.
"""

import signal

from ..mesh import Mesh, image, wipe
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    moved, emptied, dark = mesh.archives
    old_host, new_host, rebooted = ({"RUNTIME_DIRECTORY": str(mesh.folder(it))} for it in ("run-1", "run-2", "run-3"))
    moved.env = old_host
    moved.restart()
    gauge.put("level.csv", b"old\n", "--wait")
    moved.call("sync")
    moved.stop()
    old_disk = moved.dir
    moved.dir, moved.env = image(moved), new_host
    moved.start()
    gauge.put("level.csv", b"new\n", "--wait")
    for archive in mesh.archives:
        archive.stop(signal.SIGKILL)
    wipe(emptied)
    moved.dir, moved.env = old_disk, old_host if FAULT else rebooted
    moved.start()
    emptied.start()
    syncs = [it.call("sync", "--timeout", "10s", check=False).returncode for it in (moved, emptied)]
    read = mesh.read("gauge/level.csv")
    verdict(b"You still have all" not in read.stderr, f"their syncs exit {syncs}, and a read gives {said(read)}")
