"""A laptop's disk damages one unsent save, and every archive shows `gateway_saved_lost`. The operator does as the alert
says: replaces the disk, and runs `write-off`. The alert never ends, on any archive or laptop, through syncs, saves and
restarts, so `status --check` fails across the mesh for good. That breaks "a healthy mesh raises no alarm" and "an alert
that ends is told at once" (P20, P99). It should end, as it does for a gateway (--control).
"""

import os
import shutil
import time

from ..links import Link
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    mesh.usual()
    (ben,) = mesh.enrol("analyst" if FAULT else "gateway", ["ben"])
    mesh.admin.call("sync")
    link, is_shown = Link(), lambda: [node.name for node in mesh.archives if "gateway_saved_lost" in alerts(node)]
    link.cut()
    ben.start("--proxy", link.url)
    ben.put("notes", os.urandom(10_000))
    ben.stop()
    (log,) = (ben.dir / "data/outbox").glob("0*-*")
    with open(log, "r+b") as file:
        file.seek(len(file.read().rstrip(b"\0")) - 3000)
        file.write(bytes(512))
    ben.start()
    ben.call("sync", "--timeout", "30s", check=False)
    until(is_shown, "the loss is not reported")

    ben.stop()
    shutil.rmtree(ben.dir / "data")
    for _ in range(2):
        ben.start()
        ben.call("sync")
        ben.put("notes", b"saved again", "--wait")
        for node in [ben, mesh.admin, *mesh.archives]:
            node.call("write-off", check=False)
        ben.call("sync")
        time.sleep(20)
        ben.stop()
        for archive in mesh.archives:
            archive.restart()
    time.sleep(5)
    verdict(not is_shown(), f"gateway_saved_lost still stands on {is_shown()}")
