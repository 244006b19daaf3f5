"""Seven archives are split three from four. A gateway on the small side saves, and that is replicated there.
No reader on the other side can know of it.

Right: `sync` does not confirm it, and once the split has healed it does, and the reader has it.
"""

# Play: 15 s, race

from _known import *

walls = []
mesh = Mesh(
    7, prepare=lambda it: walls.extend([Firewall([*it.A[:3], it.gauge], it.A), Firewall([*it.A[3:], it.ada], it.A)])
)
gauge = mesh.gauge.start()
gauge.put("level.txt", b"old", "--wait")
mesh.spread()
walls[0].allow(mesh.A[:3])
walls[1].allow(mesh.A[3:])
gauge.put("level.txt", b"new")
until(lambda: gauge.count("unreplicated") == 0, "it is not replicated on the small side")
in_the_split = gauge.may("sync", "--timeout", "10s")
for wall in walls:
    wall.allow(mesh.A)
is_confirmed = within(120, lambda: gauge.may("sync", "--timeout", "20s").rc == 0)
read = mesh.ada.may("get", "gauge/level.txt")
verdict(
    in_the_split.rc == 0 or not is_confirmed or read.out != b"new",
    f"sync in the split: {said(in_the_split)}; confirmed afterwards: {is_confirmed}; get: {said(read)}",
)
