"""A gateway is off while all its archives are replaced. It then has a link, but knows no address that answers, and
sends nothing until a courier calls. That breaks P6 (all that is saved reaches the archives without help).

Right: it is replicated, as it is once the gateway has imported a laptop's file (--control).
"""

# Play: 25 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    old, new = mesh.archives, mesh.enrol("archive", ["north", "south", "east"])
    mesh.archives = old + new
    for archive in new:
        archive.start()
    mesh.settle()
    for archive in new:
        archive.call("sync")
    for archive in old:
        mesh.admin.call("remove", archive.name, "--yes", "--force")
        archive.stop()
    mesh.settle()
    if not FAULT:
        mesh.admin.call("export", mesh.root / "stick")
        gauge.call("import", mesh.root / "stick")
    gauge.put("level", b"1.42")
    sync = gauge.call("sync", "--timeout", "20s", check=False)
    verdict(sync.returncode == 0, said(sync))
