"""A gateway is off while all its archives are replaced. It then knows no address that answers, and trusts no other. It
keeps what it saves, and sends that once it has imported a laptop's file.
"""

from ..mesh import Mesh
from ..outcome import expect, said, verdict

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
        mesh.admin.call("remove", archive.name, "--yes", "--not-stolen", "--sync-timeout", "60s")
        archive.stop()
    mesh.settle()
    gauge.put("level", b"1.42")
    sync = gauge.call("sync", "--timeout", "5s", check=False)
    expect(sync.returncode != 0, said(sync))
    mesh.admin.call("export", mesh.root / "stick")
    gauge.call("import", mesh.root / "stick")
    gauge.call("sync")
    verdict(mesh.read("gauge/level").stdout == b"1.42", said(mesh.read("gauge/level")))
