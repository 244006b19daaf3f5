"""In a mesh of three, the handbook's steps for a dead archive now end in a refusal whose advice cannot be followed.

One of three archives dies. The admin admits a new one, lets it fetch everything, and runs a plain `remove` of the dead one, as
"A vanished archive" says. Three archives answer, and each has every object. But `remove` exits 1: "too few archives answer
to warn other admins of this removal: reach more of them first, or add --force". There are no more to reach, and admitting
more does not help. Meanwhile every `put --wait` and `sync` exits 3. The only way on is `--force`, which skips the count of
copies. It breaks P114 and Q32. The release 3246982c takes the same steps (--earlier).

The cause: `Admin::give_notice` (node/src/admin/turns.rs) needs its notice announced. That takes all three of the old list,
which is handed over only once the dead archive has been removed.

Right: the removal goes through, as it does if the archive is alive (--control).
"""

# Play: 25 s, steady

from _ops import *

program = old("3246982c") if "--earlier" in sys.argv else BIN
ada, A = mesh(3, program=program)
[gauge] = enrol(ada, "gateway", [Node("gauge", program=program)])
ada("sync"), gauge.put("level.txt", b"1.42", "--wait")
if FAULT:
    A[0].stop(9)
[west] = enrol(ada, "archive", [Node("west", program=program)])
west.start()("sync")
assert west.status()["objects"]["held"] == 1, "the new archive has no copy"

removal = ada("remove", "a0", "--not-stolen", "--yes", ok=False)
put = gauge("put", "--wait", "--name", "flow.txt", "-", data=b"7", ok=False)
verdict(removal.rc, f"`remove` exits {removal.rc}: {removal.err.splitlines()[-1]}; `put --wait` then exits {put.rc}")
