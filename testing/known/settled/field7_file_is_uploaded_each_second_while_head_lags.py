"""A cache before the bucket remembers a 404 for 30 s, and the archive's own HEAD before an upload plants one.

The upload succeeds, the look after it fails, and the whole file is sent again each second.
Right: it is sent once, and moves when it shows. With --control there is no cache.
"""

# Play: 40 s, steady

import os
import time

from ..bucket import Bucket
from ..mesh import Mesh
from ..outcome import FAULT, until, verdict


class Store(Bucket):
    missed_at = {}

    def answer(self, key, body):
        if FAULT and self.command != "PUT" and "/large/" in key:
            if key not in self.objects:
                self.missed_at.setdefault(key, time.monotonic())
            if key in self.missed_at and time.monotonic() < self.missed_at[key] + 30:
                return self.reply(404)
        super().answer(key, body)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    north = mesh.archives[0]
    north.env = Store.serve()
    north.restart("--cold-store", "s3://river/old", "--hot-bytes", "0")
    gauge.put("1.jpg", os.urandom(5_000_000), "--wait")
    until(lambda: not any((north.dir / "data/large").iterdir()), "the file does not move")
    verdict(sum(Store.uploaded) < 6_000_000, f"a file of 5 MB has cost {sum(Store.uploaded)} bytes")
