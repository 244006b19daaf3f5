"""`sync` says that every archive has lost a write, and advises `write-off`, while archives that are only switched off have it (last5).

Three archives sign for a write during an outage of the others, so it is not yet announced. One of the three then loses its
disk, the other two are off for a while, and the gateway restarts. Reads of the station's other files are then refused too.
Right: `sync` says that too few answer to tell, or succeeds, and nothing speaks of a loss (Q123, P20, P34).
With --control the archive keeps its disk.
"""
# Play: 30 s, steady
from ..mesh import Mesh, alerts, wipe
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual(archives=9)
    signers, others = mesh.archives[:3], mesh.archives[3:]
    gauge.put("old.txt", b"old", "--wait")
    gauge.start()  # What follows has a capsule of its own, as it would after a day.
    gauge.call("sync")

    for archive in others:
        archive.stop()
    gauge.put("new.txt", b"new")
    until(lambda: b"three archives have it" in gauge.call("sync", "--timeout", "10s", check=False).stderr, "the write is not replicated")
    for node in [gauge, *signers]:
        node.stop()
    if FAULT:
        wipe(signers[0])
    for node in others + signers[:1]:
        node.start()
    mesh.settle()
    gauge.start()
    sync, get = gauge.call("sync", "--timeout", "60s", check=False), mesh.admin.call("get", "gauge/old.txt", check=False)
    print("sync:", said(sync), "\nget of an older file:", said(get), "\nalerts:", alerts(gauge), sorted({code for it in others for code in alerts(it)}))

    for archive in signers:
        archive.process or archive.start()
    mesh.until_reads("gauge/new.txt", b"new")
    verdict(b"every archive has lost" not in sync.stderr, "sync says that every archive has lost a write, which reads once the others are on")
