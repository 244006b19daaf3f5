"""A confirmed write goes with three archives, and `get` gives the older version in silence, if its gateway was removed first.

`put --wait` succeeds on three of five archives. A flood then takes those three and the gateway. The admin removes the
gateway with `--not-stolen`, restates the roster without the dead archives, and admits a new one. The plan says "WRITES MAY
BE LOST ... Reads of each station say so", but for this station they do not: `get` gives the version before, with exit 0 and
no warning. It breaks P40, Q2 and the handbook's "Losing many archives".

The cause: `Roster::possible_losses` (roster/src/unheard.rs) spares a machine that `had_left` before the note, since its
removal names all that is trusted. But that removal was signed while the same archives were dark already, and so it could
not name the write. Had that come back, it would be suspect, and the read would be refused.

Right: the read exits 3 until `write-off`, as it does if the gateway is removed after the archives (--control).
"""

# Play: 20 s, steady

from _ops import *

ada, A = mesh(5)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync"), gauge.put("level.txt", b"old", "--wait"), gauge.start()("sync")
assert within(60, lambda: all(a.status()["objects"]["held"] for a in A)), "the first version does not spread"
lost, left = A[:3], A[3:]
for a in left:
    a.stop()
gauge.put("level.txt", b"new", "--wait")
for node in gauge, *lost:
    node.stop(9)
for a in left:
    a.start()

retire = lambda: ada("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
if FAULT:
    retire()
plan = ada("recover", "restate", *(word for a in lost for word in ("--without", a.name)), "--yes", data=phrase())
assert "WRITES MAY BE LOST" in plan.err, plan.said
enrol(ada, "archive", [Node("west")])[0].start()
assert within(60, lambda: ada("sync", ok=False).rc == 0), "the mesh does not recover"
if not FAULT:
    retire()
read = ada("get", "gauge/level.txt", ok=False)
verdict(read.rc == 0 and not read.err, f"get: {read.said}")
