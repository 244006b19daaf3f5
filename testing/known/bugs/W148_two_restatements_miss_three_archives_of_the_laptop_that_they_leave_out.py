"""An admin with no link twice restates the roster without another admin, who had admitted three archives that it has not heard of.
They are left out, with the only copies of a write, and `get` gives the version before with no warning.

Right: the latest version, or a warning. (--control: the admin had synced.)
"""

from ..mesh import Mesh
from ..outcome import FAULT, is_honest, said, verdict, within

with Mesh() as mesh:
    (gauge,), (ben,) = mesh.usual(), mesh.enrol("analyst", ["ben"], "--admin")
    gauge.put("level", b"first", "--wait")
    added = mesh.enrol("archive", ["new-0", "new-1", "new-2"], by=ben)
    ben.call("sync")
    for archive in added:
        archive.start()
    for node in *added, gauge:
        node.call("sync")
    if not FAULT:
        mesh.admin.call("sync")

    for archive in mesh.archives:
        archive.stop()
    gauge.put("level", b"second", "--wait")
    for archive in added:
        archive.stop()
    (mesh.root / "phrase").write_text(mesh.phrase)
    words = "--yes", "--phrase-file", mesh.root / "phrase", "--sync-timeout", "0s"
    for _ in range(2):
        mesh.admin.call("recover", "restate", "--without", "ben", *words)
    for archive in mesh.archives:
        archive.start()
    mesh.admin.call("sync", "--timeout", "20s", check=False)

    is_wrong = within(30 if FAULT else 5, lambda: not is_honest(mesh.read("gauge/level"), b"second"))
    verdict(not is_wrong, f"get gives {said(mesh.read('gauge/level'))}", is_race=True)
