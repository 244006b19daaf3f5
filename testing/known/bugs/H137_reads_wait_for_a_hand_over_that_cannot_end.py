"""One of five archives is dead, and a live one is removed. The hand-over cannot end, and every read waits for it.

Right: `remove` refuses, or reads do not wait.
"""

import signal
import time

from ..mesh import Mesh
from ..outcome import verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=5)
    gauge.put("a", b"one", "--wait")
    live, dead = mesh.archives[0], mesh.archives[-1]
    dead.stop(signal.SIGKILL)
    if mesh.admin.call("remove", live.name, "--yes", "--not-stolen", check=False).returncode == 0:
        live.stop(signal.SIGKILL)
    waits = []
    for _ in range(3):
        began = time.monotonic()
        mesh.admin.call("get", "gauge/a")
        waits.append(time.monotonic() - began)
    verdict(min(waits) < 4, f"the quickest read took {min(waits):.1f} s")
