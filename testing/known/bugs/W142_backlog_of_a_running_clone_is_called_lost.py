"""A gateway's card is copied. The original loses its link in the midst of a backlog, and the copy then syncs. Reads call that
backlog lost, though the original still runs, and sends it later. They add that it may yet come. It breaks B14.

Right: it is on the way, as it is while the copy stays silent (--control).
"""

import os

from ..links import Link
from ..mesh import Mesh, image
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("old", b"1.21", "--wait")
    clone = mesh.node("clone")
    clone.dir = image(gauge)
    radio = Link().guard(gauge)
    for number in range(30):
        gauge.put(f"{number}.jpg", os.urandom(200_000))
    gauge.put("newest", b"1.42")
    gauge.start("--rate-limit", "20kB")
    mesh.until_reads("gauge/newest", b"1.42")
    radio.cut()
    until(lambda: b"on the way" in mesh.admin.call("ls", check=False).stderr, "there is no backlog")
    if FAULT:
        clone.put("later", b"1.57", "--wait")
    listing = mesh.admin.call("ls", check=False)
    verdict(b"lost" not in listing.stderr, said(listing))
