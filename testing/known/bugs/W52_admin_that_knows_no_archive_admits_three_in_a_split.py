"""An admin that has never heard of any archive admits three, which run before they have heard of the others. A courier then brings
that to two of five archives that are cut off. The three have established each other, and sign. A laptop with the rest counts only two dark.

Right: the write is not called replicated, as when an admin that is up to date admits them (--control).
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
    news = mesh.enrol("archive", ["new-1", "new-2", "new-3"], by=old if FAULT else ada)
    near.allow([*few, *news])
    near.guard(*news)
    for new in news:
        new.start()
    for new in news:
        new.call("sync", "--timeout", "5s", check=False)
    old.call("export", mesh.root / "stick", check=False)
    ada.call("import", mesh.root / "stick", check=False)
    ada.call("sync", "--timeout", "10s", check=False)
    gauge.put("level.csv", b"new\n")
    is_replicated = not gauge.call("sync", "--timeout", "30s", check=False).returncode
    read = ben.call("get", "gauge/level.csv", check=False)
    is_wrong = is_replicated and read.stdout == b"old\n" and b"You still have all" in read.stderr
    verdict(not is_wrong, f"the write is called replicated, and a read gives {said(read)}")
