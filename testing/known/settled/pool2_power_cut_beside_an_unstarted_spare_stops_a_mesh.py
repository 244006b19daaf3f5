"""A mesh of three admits two more archives, of which one starts. After a power cut, every archive that has ever run is
up again. Yet no read is certain and no gateway drains, until the spare is started or removed.

Since the fix of gauge8, `is_safer` in `propose` (sync/src/quorum/hand_over.rs) hands over to the list of five. It weighs
only what writes can spare while all are sure. But once two of the four have restarted, a read needs all five, the spare
too. Before that fix the mesh kept its list of three, which comes through any number of restarts. It is the stall of
H76, in a mesh that did not have it, and in which no archive has failed.

That breaks P34, P6 and B14. Right: an archive that has never run costs nothing. With --control no spare is admitted.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge = mesh.gauge
gauge.put("level.txt", b"1.42", "--wait")
new, *_ = mesh.enrol("archive", ["new", "spare"] if FAULT else ["new"])
mesh.ada("sync")
new.start()("sync", "--timeout", "60s")
time.sleep(10)
for archive in mesh.A[:2]:
    archive.stop(signal.SIGKILL)
for archive in mesh.A[:2]:
    archive.start()
time.sleep(5)
gauge.put("flow.txt", b"7.5")
sync, read = gauge.may("sync", "--timeout", "20s"), mesh.ada.may("get", "gauge/level.txt")
verdict(sync.rc or read.rc, f"with all four archives up, sync: {said(sync)}; get: {said(read)}")
