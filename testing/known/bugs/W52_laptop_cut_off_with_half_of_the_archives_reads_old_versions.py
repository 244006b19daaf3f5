"""Two of four archives are cut off, with a laptop that reaches only them. On the other side an admin takes them for dead,
restates the roster without them, and a new version is confirmed. The laptop reads the old one, and exits 0.

That breaks B14 and P31. Right: the read exits 3. With --control the laptop reaches both sides.
"""

# Play: 30 s, race

from _known import *

walls = []
mesh = Mesh(4, prepare=lambda it: walls.extend([Firewall([*it.A[2:], it.ada, it.gauge], it.A), Firewall(it.A[:2], it.A)]))
(far, near), lone, others = walls, mesh.A[:2], mesh.A[2:]
ben = mesh.analyst("ben")
bens = Firewall([ben], mesh.A)
mesh.gauge.put("level.txt", b"old", "--wait")
mesh.spread()
ben("sync")
far.allow(others), near.allow(lone), bens.allow(lone)
(new,) = mesh.enrol("archive", ["new"])
far.allow([*others, new])
FAULT or bens.allow([*mesh.A, new])
new.configure(next(it for it in (mesh.ada.dir / "config.toml").read_text().splitlines() if it.startswith("proxy")))
without = [word for it in lone for word in ("--without", it.name)]
mesh.ada("recover", "restate", *without, "--yes", "--phrase-file", mesh.phrase)
new.start()
mesh.gauge.put("level.txt", b"new")
until(lambda: mesh.gauge.may("sync", "--timeout", "10s").rc == 0, "the other side confirms nothing", 120)
read = ben.may("get", "gauge/level.txt")
verdict(read.rc == 0 and read.out != b"new", f"get: {said(read)}")
