"""The doubt that a forced removal leaves ends in silence if its author is removed from a laptop that had not heard of it.

Three of seven archives take a write during an outage of the others, die, and are forced out. Reads rightly warn. That admin's
laptop is then lost, and a colleague removes it at once, with no network. The archives stay out, but the warning has gone, with
no `write-off`. `get` gives the older version with exit 0. That breaks P40 and B16, as K4 and tide7 did.

The cause: `Roster::notes` (roster/src/unheard.rs) drops a note that its author's removal had not seen. The removal of the
archives that was signed with it holds all the same (P76).

Right: the read warns for as long as those archives are out, as it does if the colleague's laptop had synced (--control).
"""

# Play: 25 s, steady

from _ops import *

ada, A = mesh(7)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync"), gauge.put("level.txt", b"old", "--wait"), ben("sync"), gauge.start()("sync")
assert within(60, lambda: all(a.status()["objects"]["held"] for a in A)), "the first version does not spread"
lost, left = A[:3], A[3:]
for a in left:
    a.stop(9)
assert gauge("put", "--wait", "--name", "level.txt", "-", data=b"new", ok=False).out, "it is not replicated"
for node in gauge, *lost:
    node.stop(9)
for a in left:
    a.start()
ada("remove", "a0", "a1", "a2", "--force", "--not-stolen", "--yes")
assert within(60, lambda: ada("sync", ok=False).rc == 0), "the mesh does not recover"
assert "may be lost" in ada("get", "gauge/level.txt", ok=False).err

ben("remove", "ada", "--keep-deeds", "--yes", *(["--sync-timeout", "0s"] if FAULT else []))
assert within(60, lambda: ben("sync", ok=False).rc == 0), "the colleague cannot sync"
out = [it["name"] for it in ben.j("members") if it["removed"]]
read = ben("get", "gauge/level.txt", ok=False)
verdict(read.rc == 0 and not read.err, f"{out} are out; alerts {ben.alerts()}; get: {read.said}")
