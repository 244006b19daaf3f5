"""A laptop lists a batch that only two archives have. Those are wiped, and the gateway, put back from an image, sends the same objects again.

Right: all is on three archives and opens, so the laptop reads it.
"""

import os
import shutil

from ..links import Firewall
from ..mesh import Mesh, image, restore
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,), (ben, spare) = mesh.usual(), mesh.enrol("analyst", ["ben", "spare"])
    lone, others = mesh.archives[0], mesh.archives[1:]
    gauge.put("level.csv", b"old\n", "--wait")
    far, near, radio = Firewall(mesh.archives), Firewall(mesh.archives), Firewall(mesh.archives)
    far.guard(*others), near.guard(lone), radio.guard(gauge)
    for archive in mesh.archives:
        archive.restart()
    gauge.start()
    gauge.call("sync")
    radio.allow([])
    for number in range(5):
        gauge.put("level.csv", b"new %d\n" % number)
    gauge.put("photo.jpg", os.urandom(200_000))
    copy = image(gauge)
    mesh.admin.call("remove", "spare", "--yes")
    mesh.settle()
    ben.call("sync")
    far.allow(others), near.allow([lone])
    radio.allow(mesh.archives)
    radio.rate = 10_000
    gauge.call("sync", "--timeout", "3s", check=False)
    radio.allow(others)
    radio.rate = None
    gauge.call("sync", "--timeout", "4s", check=False)
    gauge.stop()
    print([it.status()['objects']['known'] for it in mesh.archives])
    ben.call("sync", "--timeout", "2s", check=False)
    print(ben.status()["objects"])
    for archive in others:
        archive.stop()
        if FAULT:
            shutil.rmtree(archive.dir / "data")
    restore(gauge, copy)
    for link in far, near, radio:
        link.allow(mesh.archives)
    for archive in others:
        archive.start()
    gauge.call("sync")
    ben.call("sync")
    for file in list(ben.dir.rglob("catalog.sqlite*")):  # Stands for a laptop that had not yet fetched the batch's key.
        file.unlink()
    ben.start()
    ben.call("sync")
    read = ben.call("get", "gauge/level.csv", check=False)
    print(said(read), read.stderr, ben.call("write-off", check=False), ben.call("get", "gauge/level.csv", check=False), mesh.read("gauge/level.csv"), sep="\n")
    verdict(read.stdout == b"new 4\n", said(read))
