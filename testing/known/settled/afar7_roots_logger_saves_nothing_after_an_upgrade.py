"""A job of root's saves files that only root can read, through a node that runs as the service's user.

From the first trial on, root becomes that user before it opens the file. So nothing is saved, and the office sees `running`.
Right: the job goes on working. With --control nothing is rolled out.
"""

# Play: 15 s, steady

import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict
from ..releases import Vault

with Mesh() as mesh:
    for folder in (mesh.root, mesh.root.parent):
        folder.chmod(folder.stat().st_mode | 0o011)
    [gauge] = mesh.usual()
    vault, reading = Vault(mesh, [gauge]), mesh.root / "level.csv"
    reading.touch(0o600)
    subprocess.run(["chown", "-R", "1000:1000", gauge.dir], check=True)
    gauge.program = mesh.root / "service"
    gauge.program.write_text(f'#!/bin/sh\nexec setpriv --reuid 1000 --regid 1000 --clear-groups {vault.program} "$@"\n')
    gauge.program.chmod(0o755)
    gauge.start()
    gauge.program = vault.program
    gauge.call("put", reading)
    if FAULT:
        vault.roll_out()
        vault.wait_for(gauge, "running", 1)
    put = gauge.call("put", reading, check=False)
    verdict(put.returncode == 0, f"put: {said(put)}")
