"""`import` exits 0 in silence for a write that is not announced, and a certain read then gives the version before it.

The courier's laptop reaches three of nine archives, while the others are off. `put --wait` and `sync` exit 3 there.
Later those three are off and the other six are up. `get` gives the old version, with exit 0 and no warning. A station
with no link has no other way to wait for its data. That breaks P31 and B14, and the rule of PROMISES.md that a
writer who waits loses nothing by the quorums.

The cause: `Deliverer::finish` (node/src/courier/deliver.rs) waits only for three receipts. `Flights::add_receipts`
enters no carried batch in the ledger of what is owed, so `import` never goes by `Engine::confirmed`.

Right: `import` exits 3, or the read has the new version, as it does if all were up during the import (--control).
"""

# Play: 30 s, race

from _known import *

mesh = Mesh(9)
gauge, ada, stick = mesh.gauge, mesh.ada, mesh.root / "stick"
reader, few, most = mesh.analyst("reader"), mesh.A[:3], mesh.A[3:]
gauge.put("level.txt", b"old", "--wait")
ada.start().put("note.txt", b"off to the gauge", "--wait")
mesh.spread()
gauge.put("level.txt", b"new")
gauge("export", stick)
for archive in most * FAULT:
    archive.stop()
imported = ada.may("import", stick)
time.sleep(10)
for archive in few:
    archive.stop()
for archive in most * FAULT:
    archive.start()
until(lambda: reader.may("sync").rc == 0, "no read is certain")
read = reader.may("get", "gauge/level.txt")
verdict(
    imported.rc == 0 and is_silent(read) and read.out != b"new",
    f"`import`: {said(imported)}; `get`: {said(read)}",
)
