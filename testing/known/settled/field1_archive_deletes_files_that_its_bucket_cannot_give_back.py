"""An archive deletes its local file once the bucket has answered a HEAD, and never first tries a read.

This store answers a ranged GET with 200 and not 206, as `rclone serve s3` does. With --forbidden it refuses to give
any file of data, and with --garbled it changes a byte in the middle of each.
Right: the file stays, and an alert says why. With --control the store is well, and the file moves.
"""

# Play: 15 s, steady

import os
import sys

from ..bucket import Bucket
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict


class Store(Bucket):
    def reply(self, code, body=b"", **headers):
        if FAULT and code == 206:
            if "--forbidden" in sys.argv:
                code = 403 if "/large/" in self.path else code
            elif "--garbled" in sys.argv:
                body = body[:2_000_000] + bytes(it ^ 1 for it in body[2_000_000:2_000_001]) + body[2_000_001:]
            else:
                code = 200
        super().reply(code, body, **headers)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    north = mesh.archives[0]
    north.env = Store.serve()
    north.restart("--cold-store", "s3://river/old", "--hot-bytes", "0")
    gauge.put("1.jpg", os.urandom(3_000_000), "--wait")
    is_kept = lambda: any((north.dir / "data/large").iterdir())
    until(lambda: not is_kept() or "cold_store_down" in alerts(north), "the file neither moves nor raises an alert")
    verdict(is_kept() == FAULT, f"the file is kept: {is_kept()}, and the alerts are {alerts(north)}")
