"""Every archive is put back from a backup, and so loses a confirmed version. The laptop that had counted it raises `below_three`, and syncs.
Another laptop then reads the older version with no warning, and no archive has an alert (B12, P18).

Right: what one machine can prove lost is told everywhere. With --control the archives keep their disks.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
ada, gauge, ben = mesh.ada, mesh.gauge, mesh.analyst("ben")
gauge.put("level.txt", b"old", "--wait")
backups = []
for archive in mesh.A:
    backups.append(archive.stop().image()), archive.start()
mesh.settle()
gauge.put("level.txt", b"new", "--wait")
ada.start()("sync")
until(lambda: ada.count("known") == 2, "ada does not count it")
assert ada("get", "gauge/level.txt").out == b"new"
if FAULT:
    for archive, backup in zip(mesh.A, backups):
        archive.restore(backup)
    for archive in mesh.A:
        archive.start()
    until(lambda: ada.may("sync", "--timeout", "10s") and "below_three" in ada.alerts(), "ada sees no loss")
    time.sleep(5)
    ada.may("sync", "--timeout", "10s")
read = ben.may("get", "gauge/level.txt")
verdict(is_silent(read) and read.out != b"new", f"ben's get: {said(read)}; alerts {[it.alerts() for it in mesh.A]}")
