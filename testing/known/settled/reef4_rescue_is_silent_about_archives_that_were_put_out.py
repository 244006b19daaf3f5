"""`recover read` gives an older version with exit 0 and no warning, though the folder's own roster says that writes may be lost.

`put --wait` succeeds on three of five archives, which then die and are left out by a restatement. `get` now exits 3: "Some
of gauge's writes may be lost". `recover read` of all the archives that are left writes the version before, exits 0, and
gives no such warning. It breaks P47, by which it gives `get`'s warnings, and P40.

The cause: `Salvage::doubts_of` (reader/src/salvage) never asks `Roster::possible_losses`, as reader/src/whole/holes.rs does.

Right: it warns and exits 3, as `get` does, until an admin has run `write-off` (--control).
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

ada("recover", "restate", *(word for a in lost for word in ("--without", a.name)), "--yes", data=phrase())
left += [enrol(ada, "archive", [Node("west")])[0].start()]
assert within(60, lambda: ada("sync", ok=False).rc == 0), "the mesh does not recover"
if not FAULT:
    ada("write-off", "--yes")
left[-1]("sync")
read, saved = ada("get", "gauge/level.txt", ok=False), rescue(left)
second = python_reader(left)
verdict(
    not read.rc == saved.rc == second.rc,
    f"get: {read.said}; recover read: {saved.said}, with {saved.files}; the Python reader: {second.said}",
)
