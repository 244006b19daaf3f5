"""Once an admin has retracted some pictures of a watched folder, each `get` or `tail` of any file of that station fetches them all.

A read of 330 bytes took 15 kB before, and now takes up to a megabyte for each retracted part. On a laptop with no running node that
is so at every command, for good. The cause is `Sources::part_within` in reader/src/returns/copies.rs: it calls `rows`, which fetches
the first block of every source, finds no dated row, and returns before it has noted any verdict.
Right: a part that has no dated rows is fetched once at most. With --control nothing is retracted.
"""

# Play: 15 s, race

from _known import *

PICTURES, SIZE = 40, 500_000


def traffic():
    return int(next(it for it in Path("/proc/net/dev").read_text().splitlines() if "lo:" in it).split()[1])


def pictures():
    return [it["id"] for it in mesh.ada.j("ls", "--objects", "gauge/") if it["size"] == SIZE]


mesh = Mesh()
append(mesh.logger / "level.csv", rows(1, 10))
for number in range(PICTURES):
    (mesh.logger / f"{number}.jpg").write_bytes(os.urandom(SIZE))
mesh.gauge.watch(mesh.logger, "--no-compress")
until(lambda: mesh.gauge.settle(2) and len(pictures()) == PICTURES, "the pictures are not saved")
mesh.gauge.stop()
mesh.spread()
FAULT and mesh.ada("retract", *pictures())
mesh.settle()
costs = []
for _ in range(3):
    before = traffic()
    assert mesh.ada("get", "gauge/level.csv").out == rows(1, 10)
    costs.append(traffic() - before)
verdict(min(costs) > PICTURES * SIZE // 4, f"three reads of ten rows took {costs} bytes")
