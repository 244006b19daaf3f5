"""One of three archives is dead, and a new one is admitted. A write is replicated at once. It is announced once the
dead one has been removed, which takes no force.
"""

import signal

from ..mesh import Mesh, alerts
from ..outcome import expect, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.start()
    gauge.put("a", b"one", "--wait")
    dead = mesh.archives[0]
    dead.stop(signal.SIGKILL)
    mesh.archives += mesh.enrol("archive", ["new"])
    mesh.archives[-1].start()
    mesh.settle()
    put = gauge.call("put", "--wait", "--name", "b", "-", data=b"two", check=False)
    expect(put.returncode == 3 and gauge.status()["objects"]["unreplicated"] == 0, said(put))
    mesh.admin.call("remove", dead.name, "--yes", "--not-stolen", "--sync-timeout", "60s")
    sync = gauge.call("sync", check=False)
    verdict(sync.returncode == 0, f"sync gave {said(sync)}, with the alerts {alerts(gauge)}")
