"""A laptop is shut while all its archives are replaced. It then knows no address that answers, so its reads refuse.
Once it has imported another laptop's file, it follows the chain of completions to the new list, and reads.
"""

from ..mesh import Mesh
from ..outcome import expect, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level", b"1.42", "--wait")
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
        mesh.admin.call("remove", archive.name, "--yes", "--not-stolen", "--sync-timeout", "60s")
        archive.stop()
    mesh.settle()
    run = ben.call("get", "gauge/level", check=False)
    expect(run.returncode == 3, said(run))
    mesh.admin.call("export", mesh.root / "stick")
    ben.call("import", mesh.root / "stick")
    run = ben.call("get", "gauge/level", check=False)
    verdict(run.stdout == b"1.42", said(run))
