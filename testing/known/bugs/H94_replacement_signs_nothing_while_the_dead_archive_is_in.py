"""One of three archives is dead, and a new one is admitted. Three archives run and hold a write, but it is not called replicated until
the dead one is removed. That breaks P6 (all that is saved reaches the archives without help).

Right: it is replicated, as it is once the dead one has been removed (--control). The journal shows that this would reopen W52.
"""

import signal

from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.start()
    gauge.put("a", b"one", "--wait")
    dead = mesh.archives[0]
    dead.stop(signal.SIGKILL)
    mesh.archives += mesh.enrol("archive", ["new"])
    mesh.archives[-1].start()
    if not FAULT:
        mesh.admin.call("remove", dead.name, "--yes", "--force")
    mesh.settle()
    gauge.put("b", b"two")
    sync = gauge.call("sync", "--timeout", "30s", check=False)
    verdict(sync.returncode == 0, f"sync gave {said(sync)}, with the alerts {alerts(gauge)}")
