"""Three archives of nine take a watched file while they are cut off, and then go dark. The gateway has saved two more versions as deltas.
The other six archives take those, so they count as replicated, but they do not read until the three are back. `sync` says so (P5, P30).

Right: every replicated version reads with a third of the archives dark. With --control the three come back.
"""

# Play: 50 s, race

from _known import *

walls = []
mesh = Mesh(9, prepare=lambda it: walls.extend([Firewall(it.A[:3], it.A), Firewall(it.A[3:], it.A)]))
gauge, few, most = mesh.gauge, mesh.A[:3], mesh.A[3:]
file, table = mesh.logger / "table.bin", bytearray(os.urandom(300_000))
radio = Firewall([gauge], mesh.A)
gauge.watch(mesh.logger)
gauge.put("before.txt", b"1", "--wait")
walls[0].allow(few), walls[1].allow(most), radio.allow(few)
assert gauge.deliver(file, table)
until(lambda: not gauge.count("unreplicated"), "the base gets no receipts")
radio.allow([])
versions = {}
for at in 1000, 200_000:
    table[at : at + 100], before = os.urandom(100), gauge.ids()
    assert gauge.deliver(file, table)
    (id,) = gauge.ids() - before
    versions[id] = bytes(table)
if FAULT:
    for archive in few:
        archive.stop()
else:
    walls[0].allow(mesh.A), walls[1].allow(mesh.A)
radio.allow(mesh.A)
sync = gauge.may("sync", "--timeout", "30s")
reads = [(mesh.ada.may("get", id), data) for id, data in versions.items()]
unread = [said(read) for read, data in reads if read.out != data]
verdict(not gauge.count("unreplicated") and unread, f"sync: {said(sync)}; unread: {unread}")
