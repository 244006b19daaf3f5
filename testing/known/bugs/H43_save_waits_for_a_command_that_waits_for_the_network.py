"""A laptop runs no node, and the archives are out of reach. `sync` waits for them, and holds the folder meanwhile. A `put`
waits a minute behind it, and fails. That breaks "saving never waits for the network" (P2), and "commands work whether or
not its node is running" (P109).

Right: it is saved at once, as it is beside a node that runs (--control).
"""

import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    mesh.usual()
    laptop = mesh.admin
    if not FAULT:
        laptop.start()
    for archive in mesh.archives:
        archive.stop()
    sync = subprocess.Popen(laptop.command("sync"))
    holds_lock = lambda: any(str(sync.pid) in line.split() for line in open("/proc/locks"))
    until(lambda: not FAULT or holds_lock(), "`sync` does not take the folder")
    put = laptop.call("put", "--name", "notes.txt", "-", data=b"notes", check=False)
    sync.kill()
    verdict(put.returncode == 0 and not put.stderr, f"`put` gave {said(put)}")
