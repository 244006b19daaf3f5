"""A store that refuses the x-amz-checksum headers cannot be a cold store, since no variable turns them off.

Right: the variable that Amazon's own tools heed does that. With --control the store takes them.
"""

# Play: 10 s, steady

import os

from ..bucket import Bucket
from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

refused = []


class Store(Bucket):
    def answer(self, key, body):
        if FAULT and any(name.lower().startswith("x-amz-checksum") for name in self.headers):
            refused.append(key)
            return self.reply(400, b"<Error><Code>InvalidArgument</Code></Error>")
        super().answer(key, body)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    north = mesh.archives[0]
    north.env = Store.serve() | {"AWS_REQUEST_CHECKSUM_CALCULATION": "when_required"}
    north.restart("--cold-store", "s3://river/old", "--hot-bytes", "0")
    gauge.put("1.jpg", os.urandom(3_000_000), "--wait")
    until(lambda: refused or not any((north.dir / "data/large").iterdir()), "the file does not move")
    verdict(not refused, "the header is still sent")
