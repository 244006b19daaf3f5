"""One admin admits three archives offline, and another a fourth. The three learn of it before they first meet, and it never starts.
They sign for nothing.

Right: three running archives replicate. (--control: the first admin admits the fourth, after the three.)
"""

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (other,), stick = mesh.enrol("analyst", ["ben"], "--admin"), mesh.root / "stick"
    archives = mesh.enrol("archive", ["north", "south", "east"])
    mesh.enrol("archive", ["west"], by=other if FAULT else mesh.admin)
    other.call("export", stick, check=False)
    mesh.admin.call("import", stick, check=False)
    (gauge,) = mesh.enrol("gateway", ["gauge"])
    mesh.admin.call("export", mesh.root / "merged", check=False)
    for archive in archives:
        archive.call("import", mesh.root / "merged", check=False)
    for archive in archives:
        archive.start()
    mesh.admin.call("sync", "--timeout", "3s", check=False)
    gauge.put("level", b"1.42")
    synced = gauge.call("sync", "--timeout", "15s" if FAULT else "120s", check=False)
    verdict(synced.returncode == 0, "three archives run, and nothing is replicated", is_race=True)
