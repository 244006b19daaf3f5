"""An archive's log of capsules is cut short while it is stopped, so it no longer holds an object that it signed for.
The first command to open the folder makes the index again, and that uses the finding up: `verify` then says "Intact".

Right: `verify` exits 3 until the object is held again, as it does for a segment that was cut short.
"""

import os

from ..mesh import Mesh, held
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", b"1.42\n", "--wait")
    for archive in mesh.archives:
        archive.stop()
    if FAULT:
        for log in (archive.dir / "data/keys").iterdir():
            os.truncate(log, 0)
    count, run = held(archive), archive.call("verify", check=False)
    verdict(count == 1 or run.returncode == 3, f"it has lost what it signed for, and verify gives {said(run)}")
