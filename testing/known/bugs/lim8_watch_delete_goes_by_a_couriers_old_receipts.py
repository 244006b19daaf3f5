"""A courier leaves the office with receipts, and the archives are then put back from backups. The gateway takes the receipts,
and `watch-delete` deletes the logger's file. After three more trips no laptop can read it, and the logger does not have it (B16, P66).

Right: the file stays on the logger, or is read. With --control the archives keep their disks.
"""

# Play: 30 s, race

from _known import *

mesh = Mesh()
ada, gauge, outward, inward = mesh.ada, mesh.gauge, mesh.root / "outward", mesh.root / "inward"
file, data = mesh.logger / "flood.jpg", os.urandom(5000)
gauge("sync")
Firewall([gauge], [])
backups = []
for archive in mesh.A:
    backups.append(archive.stop().image()), archive.start()
mesh.settle()

file.write_bytes(data)
gauge.watch(mesh.logger, "--watch-delete", "--watch-finished-after", "1s")
until(lambda: gauge.count("unreplicated"), "the file is not saved")
gauge("export", "--offline", inward), ada("import", inward), ada("export", outward)
assert file.exists()
if FAULT:
    for archive, backup in zip(mesh.A, backups):
        archive.restore(backup)
    for archive in mesh.A:
        archive.start()
gauge("import", outward)
within(30, lambda: not file.exists())

for _ in range(3):
    gauge.may("export", "--offline", inward), ada.may("import", inward)
    ada.may("export", outward), gauge.may("import", outward)
read = ada.may("get", "gauge/flood.jpg")
verdict(read.out != data and not file.exists(), f"the logger has {os.listdir(mesh.logger)}; get: {said(read)}")
