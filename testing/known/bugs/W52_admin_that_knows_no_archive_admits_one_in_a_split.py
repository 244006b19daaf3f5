"""An admin that has never heard of any archive admits one, and a courier brings that to two of five archives that are cut off.
The new one passes for the mesh's first, and signs at once. A laptop with the other three counts only two dark.

Right: the write is not called replicated, as when an admin that is up to date admits it (--control).
"""

from ..links import Firewall
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (old,), ada = mesh.enrol("analyst", ["old"], "--admin"), mesh.admin
    (gauge,), (ben,) = mesh.usual(archives=5), mesh.enrol("analyst", ["ben"])
    few, rest = mesh.archives[:2], mesh.archives[2:]
    gauge.put("level.csv", b"old\n", "--wait")
    ben.call("sync")
    near, far = Firewall(mesh.archives), Firewall(mesh.archives)
    near.guard(*few, ada, gauge), far.guard(*rest, ben)
    for archive in mesh.archives:
        archive.restart()
        archive.call("sync")
    gauge.start()
    gauge.call("sync")
    near.allow(few), far.allow(rest)
    (new,) = mesh.enrol("archive", ["new"], by=old if FAULT else ada)
    old.call("export", mesh.root / "stick", check=False)
    ada.call("import", mesh.root / "stick", check=False)
    near.allow([*few, new])
    near.guard(new)
    new.start()
    ada.call("sync", "--timeout", "10s", check=False)
    gauge.put("level.csv", b"new\n")
    is_replicated = not gauge.call("sync", "--timeout", "30s", check=False).returncode
    read = ben.call("get", "gauge/level.csv", check=False)
    is_wrong = is_replicated and read.stdout == b"old\n" and b"You still have all" in read.stderr
    verdict(not is_wrong, f"the write is called replicated, and a read gives {said(read)}")
