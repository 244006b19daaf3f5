"""A version is confirmed. Every archive is then put back from a backup, and one of the seven stays dark. The gateway, which has
dropped its copy, once went on syncing with exit 0, and reads gave the older version in silence. That broke B12, P18 and P40.

Right: `sync` exits with 3, and the read warns. It names the dark archive, which may have the write, and advises no write-off. With
--control all seven come back, and it then tells of a loss.
"""

# Play: 40 s, race

from _known import *

mesh = Mesh(7)
gauge, backups = mesh.gauge.start("--disk-budget", "1kB"), []
gauge.put("level.bin", b"old", "--wait")
for archive in mesh.A:
    archive.stop()
    backups.append(archive.image())
    archive.start()
mesh.settle()
new = os.urandom(3_000_000)
gauge.put("level.bin", new, "--wait")
gauge.restart("--disk-budget", "1kB")
until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
for archive in mesh.A:
    archive.stop()
for archive, backup in zip(mesh.A, backups):
    archive.restore(backup)
for archive in mesh.A[: 6 if FAULT else 7]:
    archive.p or archive.start()
mesh.settle()


def tells(sync):
    return sync.rc == 3 and ("write-off" in sync.err) != FAULT and (mesh.A[6].name in sync.err) == FAULT


is_told = within(60, lambda: tells(gauge.may("sync"))) and "below_three" in gauge.alerts()
read = mesh.ada.may("get", "gauge/level.bin")
verdict(not is_told or is_silent(read), f"sync tells of the loss: {is_told}; alerts {gauge.alerts()}; get: {said(read)}")
