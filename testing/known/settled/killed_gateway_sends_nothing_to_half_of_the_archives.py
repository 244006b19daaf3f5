"""Three of six archives are dead. A gateway is killed, and starts again. Its card may have lost a removal that only
those three have, so it sends nothing and says why. It sends all once enough are back.
That takes two, since they have restarted and are unsure.
"""

import signal

from ..mesh import Mesh, alerts, held
from ..outcome import expect, said, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual(6)
    gauge.start()
    gauge.put("a", b"one", "--wait")
    for archive in mesh.archives[:3]:
        archive.stop(signal.SIGKILL)
    gauge.stop(signal.SIGKILL)
    gauge.start()
    gauge.put("c", b"three")
    until(lambda: "too_few_answer" in alerts(gauge), "the gateway does not say why it waits")
    expect(all(held(archive) <= 1 for archive in mesh.archives[3:]), "the gateway has published")
    for archive in mesh.archives[:2]:
        archive.start()
    sync = gauge.call("sync", "--timeout", "5m", check=False)
    verdict(sync.returncode == 0, f"sync gave {said(sync)}, with the alerts {alerts(gauge)}")
