"""An admin that has never heard of any archive admits three, and saves a file. They replicate it, but only the founder
can start a list, so it is not announced and `put --wait` says so. Once the two halves have met, it is read.
"""

from ..mesh import Mesh
from ..outcome import PATIENCE_S, expect, said, verdict, within

with Mesh() as mesh:
    (old,) = mesh.enrol("analyst", ["old"], "--admin")
    mesh.usual()
    added = mesh.enrol("archive", ["new-1", "new-2", "new-3"], by=old)
    for new in added:
        new.start()
    put = old.call("put", "--wait", "--name", "notes", "-", data=b"new", check=False)
    expect(put.returncode == 3, f"a second mesh has confirmed a write: {said(put)}")
    old.call("export", mesh.root / "stick", check=False)
    mesh.admin.call("import", mesh.root / "stick", check=False)
    mesh.admin.start()
    verdict(within(PATIENCE_S, lambda: mesh.read("old/notes").stdout == b"new"), said(mesh.read("old/notes")))
