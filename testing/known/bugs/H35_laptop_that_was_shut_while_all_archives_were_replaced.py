"""A laptop is shut while all its archives are replaced. It then knows no address that answers, so its `sync` never ends.

Right: it catches up, as it does once it has imported another laptop's file (--control).
"""

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    mesh.usual()
    (ben,) = mesh.enrol("analyst", ["ben"])
    ben.call("sync")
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
        ben.call("import", mesh.root / "stick")
    sync = ben.call("sync", "--timeout", "20s", check=False)
    verdict(sync.returncode == 0, said(sync))
