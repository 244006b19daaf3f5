"""An admin that has never heard of any archive admits three, and saves a file. To them that is a new mesh, and they replicate it.
A laptop that reaches all of the true archives has heard of none of this, and says that there is no such file.

Right: the file, or a warning, as when that admin has synced first (--control).
"""

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (old,) = mesh.enrol("analyst", ["old"], "--admin")
    mesh.usual()
    if not FAULT:
        mesh.admin.call("export", mesh.root / "stick", check=False)
        old.call("import", mesh.root / "stick", check=False)
        old.call("sync")
    for new in mesh.enrol("archive", ["new-1", "new-2", "new-3"], by=old):
        new.start()
    old.put("notes", b"new", "--wait")
    run = mesh.read("old/notes")
    verdict(run.returncode != 1, f"the write is called replicated, and a read gives {said(run)}")
