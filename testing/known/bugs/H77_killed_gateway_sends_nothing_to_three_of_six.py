"""Three of six archives are dead, and three are well. A gateway is killed, and starts again. It never sends what it
saves, though three archives would sign. That breaks P6 (all that is saved reaches the archives without help).

Right: it is replicated, as it is with no restart (--control). The journal shows that this would reopen T05.
"""

# Play: 55 s, race

import signal

from ..mesh import Mesh, alerts, syncs_until
from ..outcome import FAULT, said, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual(6)
    gauge.start()
    gauge.put("a", b"one", "--wait")
    for archive in mesh.archives[:3]:
        archive.stop(signal.SIGKILL)
    is_sent = lambda: gauge.status()["objects"]["unreplicated"] == 0
    gauge.put("b", b"two")
    syncs_until(gauge, is_sent, "three archives take nothing")
    if FAULT:
        gauge.stop(signal.SIGKILL)
        gauge.start()
    gauge.put("c", b"three")
    sync = gauge.call("sync", "--timeout", "30s", check=False)
    verdict(within(15, is_sent), f"sync gave {said(sync)}, with the alerts {alerts(gauge)}")
