"""With four of five archives up, nothing can be announced, since one spare that had not started held the hand-over back.

A mesh of three admits two more, and one of them starts. `propose` (sync/src/quorum/hand_over.rs), since the fix of dark7,
waits while the new list's reads could spare none. It counts the newcomer that runs as unsure, and so finds none to spare
among four of five. Nor does it see that the old list can spare none for writes. So the list of three stays, for as long as
the spare is off. When one of the three dies, `put --wait` and `sync` fail, even after the spare has started, until an admin
runs `remove --force`. The release before that fix hands over at once, and carries on.

That breaks Q5 (`put --wait` succeeds with 2 of 5 archives dark) and P14. It would be right to hand over, as in the control,
where both newcomers start at once.
"""

# Play: 60 s, race

from _known import *

mesh = Mesh()
gauge = mesh.gauge
gauge.put("level.txt", b"old", "--wait")
new, spare = mesh.enrol("archive", ["new", "spare"])
mesh.ada("sync")
new.start()("sync", "--timeout", "60s")
FAULT or spare.start()("sync", "--timeout", "60s")
time.sleep(15)
mesh.A[0].stop(signal.SIGKILL)
spare.p or spare.start()
gauge.put("level.txt", b"new")


def is_confirmed():
    global sync
    sync = gauge.may("sync", "--timeout", "30s")
    return sync.rc == 0


verdict(not within(30, is_confirmed), f"with four of five archives up, sync: {said(sync)}")
