"""All three archives of a mesh are up, and have never restarted. Yet no read is certain and no gateway drains, since two
newcomers were tried out one after the other.

Three more archives are admitted. One is started, and stopped in good order to be shipped. Then the next is started.
The first still counts as in reach, so `propose` (sync/src/quorum/hand_over.rs) sees five of six. Since the fix of gauge8,
`is_safer` then has it propose the list of six, although that list's reads can spare none. Four answer, of which three
are sure, and the newcomer can now become sure only by a certain read. So it stays until another newcomer runs. It is dark7
again, with a newcomer as the one that has just gone.

That breaks P34, P6 and B14. Right: reads and writes go on, as they did before that fix. With --control the second
newcomer starts once the first is known to be dark. The second sometimes catches up first, so there are four tries.
"""

# Play: 60 s, race

from _known import *

for _ in range(4 if FAULT else 1):
    end_children()
    mesh = Mesh()
    mesh.gauge.put("level.txt", b"1.42", "--wait")
    first, second, _ = mesh.enrol("archive", ["first", "second", "third"])
    mesh.ada("sync")
    first.start()("sync", "--timeout", "60s")
    time.sleep(3)
    first.stop()
    time.sleep(2 if FAULT else 30)
    second.start()
    time.sleep(8)
    if mesh.ada.may("get", "gauge/level.txt").rc:
        break
mesh.gauge.put("flow.txt", b"7.5")
sync, read = mesh.gauge.may("sync", "--timeout", "20s"), mesh.ada.may("get", "gauge/level.txt")
verdict(sync.rc or read.rc, f"with the first three archives up, sync: {said(sync)}; get: {said(read)}")
