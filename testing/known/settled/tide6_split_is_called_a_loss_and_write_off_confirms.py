"""In a split, `sync` says that the archives have lost a write which three of them hold, and its cure confirms it.

Seven archives are split three from four. A laptop uploads to the three, and its next `sync` reaches the four. That
says to run `write-off`. Afterwards `sync` exits 0, though the write is not announced, and a read on the large side
gives the older version with no warning. No disk has lost a byte. That breaks P4, P20, Q9 and B14, as core2 did.

The cause: `Follower::gone_of` (sync/src/follower/gone.rs) takes the positions for which the visitor had receipts, and
takes away what dark archives last claimed. But those claims are from before the split, and so from before the write.
`Owed::on_gone` then calls it vanished, and `Owed::write_off` drops it from the ledger.

Right: `sync` goes on saying that too few archives are in reach. With --control the archives are not split.
"""

# Play: 20 s, race

from _known import *

walls = []
mesh = Mesh(7, prepare=lambda it: walls.extend([Firewall(it.A[:3], it.A), Firewall([*it.A[3:], it.ada], it.A)]))
few, most = mesh.A[:3], mesh.A[3:]
writer = mesh.analyst("writer")
link = Firewall([writer], mesh.A)
writer.start().put("level.txt", b"old", "--wait")
mesh.spread()
if FAULT:
    walls[0].allow(few)
    walls[1].allow(most)
link.allow(few)
writer.may("put", "--wait", "--name", "level.txt", "-", data=b"new")
link.allow(mesh.A)
for _ in range(8):
    first = writer.may("sync", "--timeout", "20s")
    if first.rc == 0 or "have lost" in first.err:
        break
if "have lost" not in first.err:
    verdict(False, f"`sync`: {said(first)}")
writer.may("write-off")
second, read = writer.may("sync", "--timeout", "20s"), mesh.ada.may("get", f"{writer.name}/level.txt")
verdict(True, f"`sync`: {said(first)}; after `write-off` it exits {second.rc}; `get`: {said(read)}")
