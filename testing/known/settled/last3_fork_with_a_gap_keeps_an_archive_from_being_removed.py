"""A gateway's log has forked, and one side lacks its first batch. An archive's copy of the other side ends early.

The others show that copy's last batch. It is then traced back along the wrong side, to the batch that nobody has. So
`drain --wait` never ends and `remove` refuses, although three others have all that the archive has. That breaks P27.

Right: it is removed, as it is if the first side has no gap (--control).
"""

# Play: 25 s, steady

import os

from ..mesh import Mesh, held, image, restore
from ..outcome import FAULT, said, until, verdict


def save(*names):
    for name in names:
        gauge.put(name, os.urandom(2000))


def send():
    gauge.call("sync", "--timeout", "20s", check=False)


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=5)
    gauge.configure('disk-budget = "1B"')
    gauge.put("common", b"1\n", "--wait")
    card = image(gauge).rename(mesh.root / "card")
    for archive in mesh.archives:
        archive.call("sync")
    for archive in mesh.archives:
        archive.stop()
    disks = [image(archive) for archive in mesh.archives]
    for archive in mesh.archives:
        archive.start()
    gauge.put("lost", os.urandom(2000), "--wait")
    for archive in mesh.archives if FAULT else []:
        archive.stop()
    for archive, disk in zip(mesh.archives, disks, strict=True) if FAULT else []:
        restore(archive, disk)
        archive.start()
    save("b1", "b2", "b3", "b4")
    send()
    restore(gauge, card)
    save("a1", "a2", "a3")
    send()
    leaving, count = mesh.archives[0], 8 if FAULT else 9
    until(lambda: all(held(it) == count for it in mesh.archives), "the archives do not get both sides")
    mesh.admin.start()
    mesh.admin.call("sync")
    leaving.stop()
    save("a4", "a5", "a6")
    send()
    until(lambda: all(held(it) == count + 3 for it in mesh.archives[1:]), "the others do not get the rest")
    mesh.admin.call("sync")
    removal = mesh.admin.call("remove", leaving.name, "--not-stolen", "--yes", check=False)
    verdict(removal.returncode == 0, f"remove: {said(removal)}")
