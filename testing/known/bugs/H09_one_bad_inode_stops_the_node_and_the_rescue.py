"""One segment's inode is damaged, so that opening it fails. `LogSet::open` means to skip a log that has "rotted away",
but real disks say EIO, EBADMSG or EUCLEAN there, which it does not take for damage. A gateway never starts, though the
file is only its spare copy of replicated data; nor does an archive; and `recover read` writes nothing. That breaks
"damage costs the damaged record and no more", and "it writes all that it can".

Right: only that file is lost.
"""

import os
import shutil
import signal
import subprocess
from contextlib import contextmanager

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict


@contextmanager
def with_bad_inode(node):
    image, path = node.mesh.root / f"{node.name}.ext4", node.mesh.root / f"{node.name}-disk"
    shutil.rmtree(node.dir / "run", ignore_errors=True)
    oldest = min(os.listdir(node.dir / "data/segments"))
    commands = [["mkfs.ext4", "-qF", "-b4096", "-d", node.dir, image, "64M"]]
    if FAULT:
        commands.append(["debugfs", "-w", "-R", f"clri /data/segments/{oldest}", image])
    path.mkdir()
    for command in commands + [["mount", "-o", "loop,errors=continue", image, path]]:
        setup(subprocess.run(command, capture_output=True).returncode == 0, f"{command[0]} fails")
    node.dir = path
    try:
        yield
    finally:
        node.stop(signal.SIGKILL)
        subprocess.run(["umount", "--lazy", path])


with Mesh() as mesh:
    gauge, weir = mesh.usual(gateways=["gauge", "weir"])
    archive, troubles = mesh.archives[0], []
    gauge.put("old.csv", b"1.42\n", "--wait")
    archive.restart()
    weir.put("new.csv", b"1.57\n", "--wait")
    gauge.put("backlog.csv", b"1.61\n")
    archive.stop()

    with with_bad_inode(gauge):
        if trouble := gauge.try_start():
            troubles.append(f"the gateway does not start ({trouble})")
    with with_bad_inode(archive):
        rescued = mesh.root / "rescued"
        run = mesh.node("rescue").call(
            "recover", "read", "--from", archive.dir, "-o", rescued, data=mesh.phrase.encode(), check=False
        )
        if not (rescued / "weir/new.csv").exists():
            troubles.append(f"`recover read` leaves out the intact segment too ({said(run)})")
        if trouble := archive.try_start():
            troubles.append(f"the archive does not start ({trouble})")
    verdict(not troubles, "; ".join(troubles))
