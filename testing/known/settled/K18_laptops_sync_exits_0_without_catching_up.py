"""A laptop reaches only the three archives of eight that lack a confirmed write. Its `sync` exits 0, though it has
not caught up. That breaks P4 and P108.

Right: it exits 3.
"""

# Play: 10 s, race

from _known import *

walls = []
mesh = Mesh(
    8, prepare=lambda it: walls.extend([Firewall(it.A[:3], it.A), Firewall([*it.A[3:], it.ada, it.gauge], it.A)])
)
ben = mesh.analyst("ben")
ben.configure('keep = "all"')
mesh.gauge.put("level.txt", b"old", "--wait")
mesh.spread()
ben("sync")
Firewall([ben], mesh.A[:3] if FAULT else mesh.A)
walls[0].allow(mesh.A[:3])
walls[1].allow(mesh.A[3:])
mesh.gauge.put("level.txt", b"new", "--wait")
sync = ben.may("sync", "--timeout", "45s")
read = ben.may("get", "--stale", "--no-wait", "gauge/level.txt")
verdict(
    sync.rc == 0 and read.out != b"new",
    f"sync exits {sync.rc}, stderr {sync.err[:200]!r}; the laptop, which keeps all, has {read.out}",
)
