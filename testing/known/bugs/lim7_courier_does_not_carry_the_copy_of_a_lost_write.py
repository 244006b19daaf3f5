"""Every archive is put back from a backup, and so loses a file that was `put`. The gateway still has its copy, but only couriers
reach it now. Three trips do not bring the file home (P6, P19).

Right: an export carries the copy, so that some archive has it again. With --control the gateway has a link.
"""

# Play: 30 s, race

from _known import *

mesh = Mesh()
ada, gauge, outward, inward = mesh.ada, mesh.gauge, mesh.root / "outward", mesh.root / "inward"
radio = Firewall([gauge], mesh.A)
gauge.start().put("before.txt", b"1.41", "--wait")
backups = []
for archive in mesh.A:
    backups.append(archive.stop().image()), archive.start()
mesh.settle()
lost = gauge.put("level.txt", b"1.42", "--wait")
radio.allow([])
for archive, backup in zip(mesh.A, backups):
    archive.restore(backup)
for archive in mesh.A:
    archive.start()
assert lost in gauge.ids() and not any(lost in archive.ids() for archive in mesh.A)

FAULT or radio.allow(mesh.A)
for _ in range(3):
    ada.may("export", outward), gauge.may("import", outward)
    FAULT or gauge.may("sync", "--timeout", "20s")
    gauge.may("export", "--offline", inward), ada.may("import", inward)
is_back = within(10, lambda: any(lost in archive.ids() for archive in mesh.A))
verdict(not is_back, f"an archive has it again: {is_back}; the gateway has it: {lost in gauge.ids()}, and the alerts {gauge.alerts()}")
