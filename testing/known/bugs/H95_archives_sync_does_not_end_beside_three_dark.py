"""Three of seven archives are dead. `sync` on a healthy one, which has everything, does not end. That breaks P26 (catching up never deadlocks).

Right: it ends, as it does with two dead (--control). The journal shows that this would reopen W38.
"""

import signal

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual(7)
    gauge.put("a", b"one", "--wait")
    for archive in mesh.archives:
        archive.call("sync")
    for archive in mesh.archives[: 3 if FAULT else 2]:
        archive.stop(signal.SIGKILL)
    sync = mesh.archives[-1].call("sync", "--timeout", "30s", check=False)
    verdict(sync.returncode == 0, said(sync))
