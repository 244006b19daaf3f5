"""One admin admits three archives offline, and another a fourth. The three learn of it before they first meet, and it
never starts. They replicate and announce all the same.
"""

from ..mesh import Mesh
from ..outcome import verdict

with Mesh() as mesh:
    (other,), stick = mesh.enrol("analyst", ["ben"], "--admin"), mesh.root / "stick"
    archives = mesh.enrol("archive", ["north", "south", "east"])
    mesh.enrol("archive", ["west"], by=other)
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
    synced = gauge.call("sync", "--timeout", "120s", check=False)
    verdict(synced.returncode == 0, "three archives run, and nothing is replicated")
