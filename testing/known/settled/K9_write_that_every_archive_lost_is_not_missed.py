"""A version is confirmed. Every archive is then put back from a backup, and the gateway, which has dropped its copy,
syncs. Though it has receipts for more than the archives hold, nothing raises an alert, and reads give the older version
with no warning. That breaks B12, P18 and P40.

Right: an alert or a warning, or the new version.
"""

# Play: 40 s, race

from _known import *

mesh = Mesh()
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
for archive, backup in list(zip(mesh.A, backups))[: 3 if FAULT else 2]:
    archive.restore(backup)
for archive in mesh.A:
    archive.p or archive.start()
mesh.settle()
alerts = lambda: [code for it in [gauge, *mesh.A] for code in it.alerts()]
within(35, lambda: time.sleep(2) or gauge.may("sync", "--timeout", "10s").rc or alerts() or not FAULT)
read = mesh.ada.may("get", "gauge/level.bin")
verdict(
    is_silent(read) and read.out != new and not alerts(),
    f"the gateway's sync exits {gauge.may('sync').rc}; alerts {alerts()}; get: {said(read)}",
)
