"""A gateway's card is put back from an image, so its log forks. It then has a file confirmed, and the archives are put back from a
backup that has only the first card's side. The gateway saves one more reading before it asks. It is never told of the loss, and has no
alert. Every `sync` takes a minute, and exits 3 with "the data is safe", which `write-off` does not end. A reader is told, with exit 1,
that there is no such file. That breaks Q123, P13 and P40. With --unannounced, nobody had waited for the file.

Right: the file reads again, or `sync` tells of a loss, as when the gateway asks before it saves again (--control).
"""

# Play: 80 s, steady

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge.start().put("level.txt", b"1.41", "--wait")
card = gauge.stop().image()
gauge.start()
for number in range(3):
    gauge.put(f"first-card-{number}.txt", b"1.42", "--wait")
backups = [archive.stop().image() for archive in mesh.A]
for archive in mesh.A:
    archive.start()
mesh.settle()

gauge.restore(card)
gauge.start()("sync")
gauge.put("flood.txt", b"4.20", *([] if "--unannounced" in sys.argv else ["--wait"]))
until(lambda: gauge.count("unreplicated") == 0, "the file is not replicated")
gauge.stop()
for archive, backup in zip(mesh.A, backups):
    archive.restore(backup)
for archive in mesh.A:
    archive.start()
mesh.settle()

if FAULT:
    gauge.put("later.txt", b"1.43")
gauge.start()
within(10, lambda: "below_three" in gauge.alerts())
sync = gauge.may("sync", "--timeout", "70s")
read = ada.may("get", "gauge/flood.txt")
verdict(
    read.out != b"4.20" and "has lost" not in sync.err,
    f"sync exits {sync.rc} {sync.err[:60]!r}, and the gateway's alerts are {gauge.alerts()}. get: {said(read)}",
)
