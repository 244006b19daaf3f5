"""A power cut soon after a node has made its index (at its first start, after a wipe, or after a rebuild) leaves the
table without its first row, which was never synced. The next start logs "found damage", and `verify` fails, on a sound
disk. The rebuilt index is as weak, so each further cut does it again. That breaks "nothing else is reported as rot".
Nothing is lost.

Right: `verify` passes, and no damage is counted.
"""

import shutil
import signal
import subprocess
from pathlib import Path

from ...promises.disk import Disk
from ..mesh import Mesh, wipe
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive = mesh.archives[0]
    archive.stop()
    wipe(archive)
    disk = Disk(mesh.folder("disk"), 300 << 20)
    archive.dir = Path(shutil.move(archive.dir, mesh.root / "disk"))
    subprocess.run(["sync", "--file-system", archive.dir], check=True)
    archive.start()
    gauge.put("level.csv", b"1.42\n", "--wait")
    archive.stop(signal.SIGKILL)
    if FAULT:
        disk.cut_power()
    verify = archive.call("verify", check=False)
    verdict(verify.returncode == 0, f"`verify` reports damage after a plain power cut: {said(verify)}", is_race=True)
