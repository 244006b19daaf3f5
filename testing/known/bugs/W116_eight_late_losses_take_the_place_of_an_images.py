"""A gateway's card loses eight objects to rot, one after another, and then saves a name. All that waits in couriers' files. An image of
the card from before then is put back, saves that name again, loses it, and reports that. Then the files are imported. Archives keep only
eight such losses, and drop the image's. A read gives the older version, with no warning.

Right: it warns or refuses, as it does if the card had lost only seven (--control).
"""

import os

from ..mesh import Mesh, image
from ..outcome import FAULT, is_honest, said, setup, verdict


def lose(gauge, name, *command):
    gauge.put(name, os.urandom(50_000))
    path = max((gauge.dir / "data/outbox").glob("0*"), key=lambda log: log.stat().st_mtime_ns)
    with open(path, "r+b") as log:
        log.seek(len(path.read_bytes().rstrip(b"\0")) - 20_000)
        log.write(bytes(16))
    setup(gauge.call(*command, check=False).returncode, "the rot is not found")
    gauge.call("write-off")


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    *sticks, last = [mesh.root / f"stick-{number}" for number in range(9 if FAULT else 8)]
    gauge.put("first", b"1.42", "--wait")
    spare = image(gauge)
    gauge.put("second", b"1.43", "--wait")
    for stick in sticks:
        lose(gauge, "photo", "export", stick)
    gauge.put("level", b"old")
    gauge.call("export", last)

    gauge.dir = spare
    lose(gauge, "level", "sync")
    gauge.call("sync")
    for stick in [*sticks, last]:
        mesh.admin.call("import", stick)
    mesh.admin.call("sync")
    read = mesh.read("gauge/level")
    verdict(is_honest(read, None), said(read))
