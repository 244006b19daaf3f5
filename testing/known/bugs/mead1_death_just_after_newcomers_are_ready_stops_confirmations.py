"""A mesh of three has admitted two more, and both say `ready`. One of the three dies in the next eight seconds. Four of five archives
are up, yet no write is announced, so `sync` and `put --wait` fail until the dead one is back or is out.

It is what the fix of pool4 costs. `propose` (sync/src/quorum/hand_over.rs) now waits to hear that the newcomers are sure, and hears that
only with their next heartbeat. The list of three cannot be handed over without all of its archives. That breaks B14.
Right: the write is confirmed, as with --control, where the death comes twenty seconds later.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
mesh.gauge.put("level.txt", b"1.42", "--wait")
newcomers = mesh.enrol("archive", ["new", "spare"])
mesh.ada("sync")
time.sleep(1)
for newcomer in newcomers:
    newcomer.launch()
until(lambda: all(it.status().get("state") == "ready" for it in newcomers), "the newcomers do not catch up")
time.sleep(2 if FAULT else 20)
mesh.A[0].stop(signal.SIGKILL)
time.sleep(10)
mesh.gauge.put("level.txt", b"1.43")
sync = mesh.gauge.may("sync", "--timeout", "30s")
verdict(sync.rc, f"with four of five archives up, sync: {said(sync)}")
