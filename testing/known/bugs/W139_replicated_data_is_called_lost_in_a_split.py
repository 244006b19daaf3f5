"""A gateway once lost an object, and that was written off. It replicates one save to three of six archives, and the next to the other
three. A laptop that reaches only those says that the first is lost, and advises `write-off`. It breaks B14 and P20.

Right: no word of a loss, as when the gateway has never lost anything (--control).
"""

import os

from ..links import Firewall
from ..mesh import Mesh
from ..outcome import FAULT, said, setup, until, verdict

with Mesh() as mesh:
    mesh.archives = mesh.enrol("archive", [f"archive-{number}" for number in range(6)])
    (gauge,) = mesh.enrol("gateway", ["gauge"])
    sides = mesh.archives[:3], mesh.archives[3:]
    walls = [Firewall(mesh.archives).guard(*nodes) for nodes in (sides[0], [*sides[1], mesh.admin], [gauge])]
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    gauge.put("level.csv", b"old\n", "--wait")
    if FAULT:
        gauge.put("photo", os.urandom(50_000))
        log = max((gauge.dir / "data/outbox").iterdir(), key=lambda path: path.stat().st_size)
        with open(log, "r+b") as file:
            file.seek(len(log.read_bytes().rstrip(b"\0")) - 20_000)
            file.write(os.urandom(16))
        setup(gauge.call("sync", check=False).returncode, "nothing is lost")
        gauge.call("write-off")
    # It keeps no copy of what is replicated, which it could offer to the other side.
    gauge.configure("disk-budget = '50kB'")
    gauge.start()
    gauge.put("level.csv", b"new\n", "--wait")
    mesh.admin.call("sync")
    mesh.admin.start()
    until(lambda: mesh.admin.call("write-off", check=False).returncode == 0, "the laptop writes nothing off")

    for wall, side in zip(walls, sides):
        wall.allow(side)
    for side, name in zip(sides, ["first", "second"]):
        walls[2].allow(side)
        gauge.put(name, os.urandom(70_000), "--wait")
    gauge.call("sync", "--timeout", "2s", check=False)
    until(lambda: b"gauge/second" in mesh.admin.call("ls", "--stale", check=False).stdout, "nothing arrives")
    read = mesh.read("gauge/level.csv")
    verdict(b"is lost" not in read.stderr, said(read), is_race=True)
