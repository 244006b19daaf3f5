"""Six archives are split three and three. A write is replicated on one side. `sync` on an archive of the other side exits
0 without a word, though it lacks that write and three archives have not answered. That breaks "`sync` exits 0 only once
this node has caught up" (P4). It does warn if the cut came more than a second or so before it began.

Right: it waits, fails or warns.
"""

from ..links import Firewall
from ..mesh import Mesh, held
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,), archives = mesh.usual(archives=6), mesh.archives
    near, far = archives[:3], archives[3:]
    walls = [Firewall(archives).guard(*near), Firewall(archives).guard(gauge, *far)]
    for node in [*archives, gauge]:
        node.restart()
    for archive in archives:
        archive.call("sync")

    for wall, side in zip(walls, [near, far]) if FAULT else []:
        wall.allow(side)
    gauge.put("level.csv", b"1.42\n", "--wait")
    sync = near[0].call("sync", "--timeout", "30s", check=False)
    is_right = sync.returncode or sync.stderr or held(near[0])
    verdict(is_right, f"it holds nothing, and `sync` gave {said(sync)}", is_race=True)
