"""A write is replicated on three archives that are cut off from the rest. An admin removes one with `--force`, and reads
rightly warn. The second comes back with an empty disk, and becomes whole without the third, which is still dark. The
others then drop their doubt, and readers say "you still have all that was replicated", and give the version before.

Right: the read goes on warning that it may be behind, as it does without the removal (--control).
"""

from ..links import Firewall
from ..mesh import Mesh, held, out, wipe
from ..outcome import FAULT, until, verdict, within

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
    for node in [gauge, *far]:
        node.stop()
    if FAULT:
        admin.call("remove", far[0].name, "--yes", "--force", "--sync-timeout", "3s")
        until(lambda: all(out(archive) for archive in near), "the removal does not spread")
    wipe(far[1])
    for wall in walls:
        wall.allow(archives)
    far[1].start()

    def is_misled():
        read = mesh.read("gauge/level.csv")
        return read.stdout == b"older" and (not read.stderr or b"You still have all" in read.stderr)

    verdict(not within(120, is_misled), "the read gave the version before, and said that it had all that was replicated")
