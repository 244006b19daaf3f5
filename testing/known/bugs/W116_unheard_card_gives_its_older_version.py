"""A gateway's new card saves a name, and is put in a drawer before it has synced. The next card saves that name again, loses it to rot, and
reports that. Then the first is put back. A read gives its older version with exit 0, and only warns. That breaks P40.

Right: it exits 3, as it does if the first card had sent its version before the loss (--control).
"""

import os

from ..mesh import Mesh, image, wipe
from ..outcome import FAULT, said, setup, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("first", b"1.42", "--wait")
    wipe(gauge)
    gauge.put("level", b"old", *([] if FAULT else ["--wait"]))
    drawer = image(gauge)

    wipe(gauge)
    gauge.put("level", os.urandom(50_000))
    path = max((gauge.dir / "data/outbox").glob("0*"), key=lambda log: log.stat().st_mtime_ns)
    with open(path, "r+b") as log:
        log.seek(len(path.read_bytes().rstrip(b"\0")) - 20_000)
        log.write(bytes(16))
    setup(gauge.call("sync", check=False).returncode, "the rot is not found")
    gauge.call("write-off")
    gauge.call("sync")

    gauge.dir = drawer
    gauge.call("sync")
    mesh.admin.call("sync")
    read = mesh.read("gauge/level")
    verdict(read.returncode == 3, said(read))
