"""A gateway loses a version, and a laptop writes that off. The card is put back from an image, and loses another version at the
very same position. The read exits 0, with the warning of a loss that is written off.

Right: it exits 3 until the new loss is written off too, as it does if the card is not put back (--control).
"""

import os

from ..mesh import Mesh, image, restore
from ..outcome import FAULT, said, until, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual()

    def lose():
        gauge.put("rating.txt", os.urandom(50_000))
        path = max((gauge.dir / "data/outbox").glob("0*"), key=lambda log: log.stat().st_mtime_ns)
        with open(path, "r+b") as log:
            log.seek(len(path.read_bytes().rstrip(b"\0")) - 20_000)
            log.write(bytes(16))
        gauge.call("sync", check=False)

    is_stopped = lambda: mesh.read("gauge/rating.txt").returncode == 3
    gauge.put("rating.txt", b"older", "--wait")
    earlier = image(gauge)
    lose()
    until(is_stopped, "the first loss is not reported")
    mesh.admin.call("write-off")
    if FAULT:
        restore(gauge, earlier)
    lose()
    verdict(within(15, is_stopped), f"the read gives {said(mesh.read('gauge/rating.txt'))}")
