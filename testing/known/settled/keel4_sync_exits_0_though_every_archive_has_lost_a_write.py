"""A gateway with `--disk-budget` has dropped its copy of a picture that it `put`. The picture's file then vanishes on every archive.
The archives prove that to the gateway, but `sync` exits 0, says nothing, and the gateway has no alert. So nobody at the station
puts the picture again, though its original may still be there. That breaks Q123 (docs/INTERFACE.md: `sync` exits 3 if "every
archive has lost writes of this machine").

Right: `sync` exits 3, or the picture reads again. It does if the gateway has no budget, and so still has a copy (--control).
"""

# Play: 40 s, steady

import os

from ..mesh import Mesh, alerts, held
from ..outcome import FAULT, said, setup, until, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.start(*(["--disk-budget", "1MB"] if FAULT else []))
    picture = os.urandom(1_500_000)
    gauge.put("picture.jpg", picture, "--wait")
    files = [file for archive in mesh.archives for file in archive.dir.glob("data/large/*")]
    setup(len(files) == 3, "the archives do not have one file each")
    for number in range(3):
        gauge.put(f"later-{number}.jpg", os.urandom(600_000), "--wait")
    until(lambda: (held(gauge) < 4) == FAULT, "the gateway drops nothing")

    for archive in mesh.archives:
        archive.stop()
    for file in files:
        file.unlink()
    for archive in mesh.archives:
        archive.start()
    mesh.settle()

    is_told = within(15, lambda: gauge.call("sync", check=False).returncode == 3)
    read = mesh.admin.call("get", "gauge/picture.jpg", check=False)
    verdict(
        is_told or read.stdout == picture,
        f"sync keeps exiting 0, and the gateway's alerts are {alerts(gauge)}. A read: {said(read)}",
    )
