"""A gateway is off while every archive that it knows is replaced by one at another address. It never sends again without a courier (P6).

Right: its `sync` succeeds. With --control one old archive is still running.
"""

# Play: 40 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.put("before", b"1.41", "--wait")
    old, new = mesh.archives, mesh.enrol("archive", [f"new-{number}" for number in range(3)])
    mesh.archives = old + new
    for archive in new:
        archive.start()
    mesh.settle()
    for archive in old if FAULT else old[:2]:
        remove = ["remove", archive.name, "--not-stolen", "--yes", "--sync-timeout", "1m"]
        until(lambda: mesh.admin.call(*remove, check=False).returncode == 0, "an archive cannot be retired")
        archive.stop()
        mesh.settle()
    gauge.put("after", b"1.42")
    run = gauge.call("sync", "--timeout", "20s", check=False)
    verdict(run.returncode == 0, said(run))
