"""Every archive has lost a photograph, and its gateway sends it again through a proxy, on a link of 12 kbit/s. In about three plays of
ten, a visit lies behind the copy, and a rival's handshake ends before the archive's first word of progress. The gateway then
hangs up, and what it had handed to the proxy counts against its budget twice. The photograph does arrive.

Right: one `sync` brings it back, and sends it once. With --control the link is fast.
"""

# Play: 150 s, race, heavy

from _known import *

from testing.known.links import Link

mesh, radio, photograph = Mesh(), Link(), os.urandom(200_000)
gauge, backups = mesh.gauge, []
radio.guard(gauge)
gauge.start().put("level.txt", b"1.42", "--wait"), mesh.spread()
for archive in mesh.A:
    archive.stop(), backups.append(archive.image()), archive.start()
mesh.settle()
gauge.put("flood.jpg", photograph, "--wait"), mesh.spread()
for archive in mesh.A:
    archive.stop()
radio.rate, before = 1500 if FAULT else None, gauge.status()["link"]["sent"]
for archive, backup in zip(mesh.A, backups):
    archive.restore(backup), archive.start()
sync = gauge.may("sync", limit=600)
sent, read = gauge.status()["link"]["sent"] - before, mesh.ada.may("get", "gauge/flood.jpg")
verdict(
    sync.rc != 0 or sent > 250_000 or read.out != photograph,
    f"{sent} bytes were sent; sync: {said(sync)}; get: {said(read)}",
)
