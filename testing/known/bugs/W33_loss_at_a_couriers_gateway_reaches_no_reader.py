"""A gateway has no link, and is served by a courier. Its newest save rots before it is exported. The gateway knows, but
the courier's file carries no report, so a reader gets the version before, with no warning. Over a link the same loss
stops the read.

Right: the read warns or refuses. With `--control` the gateway syncs.
"""

import os
import time

from ..links import Link
from ..mesh import Mesh, alerts
from ..outcome import FAULT, is_honest, said, setup, verdict

with Mesh() as mesh:
    admin, (gauge,), link = mesh.admin, mesh.usual(), Link()
    link.guard(gauge).cut()
    inward, outward, newer = mesh.root / "inward", mesh.root / "outward", os.urandom(8000)

    def carry():
        admin.call("export", outward)
        gauge.call("import", "--timeout", "1s", outward, check=False)
        export = gauge.call("export", inward, check=False)
        admin.call("import", "--timeout", "5m", inward, check=False)
        return export

    gauge.put("photo.jpg", b"older")
    carry()
    carry()
    mesh.until_reads("gauge/photo.jpg", b"older")
    gauge.put("photo.jpg", newer)
    log = max((gauge.dir / "data/outbox").glob("0*"), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    data = log.read_bytes()
    at = len(data.rstrip(b"\0")) - 3000
    log.write_bytes(data[:at] + bytes(16) + data[at + 16 :])
    carry()
    setup(carry().returncode == 3, "the gateway does not notice its loss")
    if not FAULT:
        link.up = True
        gauge.call("sync", check=False)
        time.sleep(5)
    admin.call("sync")
    run = mesh.read("gauge/photo.jpg")
    verdict(is_honest(run, newer), f"the gateway has {alerts(gauge)}, and a read gives {said(run)}")
