"""An archive's older, finished segment loses its second half while the node is cleanly stopped, as after a repair of
the file system. Objects that it had signed for are gone, and `verify` says "Intact" with exit 0; no `damaged` is
raised. That breaks "`verify` exits 3 if it found damage" (P23), which the handbook relies on at each upgrade. The index
knows how long that segment was, so the loss should count as damage. (Other archives do repair it.)
"""

import os

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive = mesh.archives[0]
    for day in range(2):
        for number in range(10):
            gauge.put(f"{day}-{number}", os.urandom(3000), "--wait")
        archive.restart()
    for node in mesh.archives:
        node.stop()
    oldest = min((archive.dir / "data/segments").iterdir())
    if FAULT:
        os.truncate(oldest, oldest.stat().st_size // 2)
    run = archive.call("verify", check=False)
    held = archive.status()["objects"]["held"]
    verdict(
        held == 20 or run.returncode != 0,
        f"it holds {held} of the 20 objects that it signed for, and verify gives {said(run)}",
    )
