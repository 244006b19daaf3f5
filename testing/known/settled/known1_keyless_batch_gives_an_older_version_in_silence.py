"""Every archive is put back from a backup. The gateway, which has restarted, sends its latest version again, without
keys. The archives know of that batch, and raise `keys_lost`. But a read by name gives the version before, with exit 0
and no warning. That breaks P40: "data that is known to exist, and cannot be fetched, makes a read exit 3, and never
gives an older version in its stead".

Right: exit 3, or the latest version, as when the gateway has not restarted (--control).
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
gauge, backups = mesh.gauge, []
gauge.put("level.txt", b"old", "--wait")
for archive in mesh.A:
    archive.stop()
    backups.append(archive.image())
    archive.start()
mesh.settle()
gauge.start().put("level.txt", b"new", "--wait")
FAULT and gauge.restart()
for archive, backup in zip(mesh.A, backups):
    archive.restore(backup)
for archive in mesh.A:
    archive.start()
mesh.settle()
knows = lambda archive: archive.count("held") == 2 or any("keys_lost" in it for it in archive.alerts())
until(lambda: gauge.may("sync", "--timeout", "10s") and all(map(knows, mesh.A)), "it is not sent again")
mesh.ada.start()
time.sleep(15)
mesh.ada.may("sync")
read = mesh.ada.may("get", "gauge/level.txt")
verdict(is_silent(read) and read.out != b"new", f"the laptop's own alerts are {mesh.ada.alerts()}; get: {said(read)}")
