"""A write is replicated on three archives that are cut off from the rest. An admin removes one of the three. Readers now
count only two dark archives, say "you still have all that was replicated", and give the version before. That breaks "one
or two dark archives cost no answer" (P31, P32, P34).

Right: the read warns that it may be behind, as it does before the removal (--control).
"""

from ..links import Firewall
from ..mesh import Mesh, held
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,), admin, archives = mesh.usual(archives=6), mesh.admin, mesh.archives
    near, far = archives[:3], archives[3:]
    walls = [Firewall(archives).guard(admin, *near), Firewall(archives).guard(gauge, *far)]
    for node in [*archives, gauge, admin]:
        node.restart()
    gauge.put("level.csv", b"older", "--wait")
    until(lambda: all(held(archive) == 1 for archive in archives), "the first version does not spread")
    for node in [*archives, admin]:
        node.call("sync")

    for wall, side in zip(walls, [near, far]):
        wall.allow(side)
    gauge.put("level.csv", b"newer", "--wait")
    is_removed = FAULT and admin.call("remove", far[0].name, "--yes", check=False).returncode == 0
    read = mesh.read("gauge/level.csv")
    is_sure = read.returncode == 0 and (not read.stderr or b"You still have all" in read.stderr)
    verdict(not is_sure or read.stdout == b"newer", f"removed: {is_removed}, and the read gave {said(read)}")
