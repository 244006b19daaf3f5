"""The archives are upgraded first, as the handbook says, and a gateway still runs release 2e17df333. The archives are put back from a
backup, and one of the six stays dark. The gateway has dropped its copy of a file that is still in its watched folder. It raises no
alert, and does not save the file again for as long as that archive is dark. That breaks P18, and P6.

Right: the file reads again, as it does with old archives (--control), or with a new gateway (--new).
"""

# Play: 80 s, steady

from _known import *

OLD = old("2e17df333")
mesh = Mesh(6, program=OLD)
ada, gauge, picture = mesh.ada, mesh.gauge, os.urandom(1_500_000)
gauge.program = BIN if "--new" in sys.argv else OLD
backups = []
gauge.start("--disk-budget", "1kB", "--watch", mesh.logger, "--watch-interval", "200ms", "--watch-gather-for", "0s")
gauge.put("level.txt", b"1.41", "--wait")
mesh.spread()
for archive in mesh.A:
    backups.append(archive.stop().image())
    archive.program = BIN if FAULT else OLD
for archive in mesh.A:
    archive.start()
mesh.settle()
gauge.deliver(mesh.logger / "picture.jpg", picture)
gauge.settle()
for number in range(2):
    gauge.put(f"later-{number}.jpg", os.urandom(1_200_000), "--wait")
until(lambda: gauge.held() < 2, "the gateway keeps its copy")

for archive, backup in zip(mesh.A, backups):
    archive.restore(backup)
for archive in mesh.A[1:]:
    archive.start()
mesh.settle()
is_back = within(60, lambda: gauge.may("sync") and ada.may("get", "gauge/picture.jpg").out == picture, pause=2)
verdict(not is_back, f"the picture reads: {is_back}; alerts {gauge.alerts()}; sync: {said(gauge.may('sync'))}")
