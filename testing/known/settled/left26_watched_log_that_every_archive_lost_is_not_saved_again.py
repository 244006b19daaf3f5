"""Every archive is put back from a backup, and so loses the middle of a live log. The logger's file still has every row,
and the gateway knows of the loss. Nobody runs `write-off`.

That was what the fix of weir6 left, against P19. Right: the log is saved again. With --control nothing is put back.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge, log, backups = mesh.gauge, mesh.logger / "level.csv", []
flags = [mesh.logger, "--disk-budget", "1kB"]
append(log, rows(0, 9))
gauge.watch(*flags)
gauge.settle()
for archive in mesh.A:
    archive.stop()
    backups.append(archive.image())
    archive.start()
mesh.settle()
append(log, noise(5_000_000))
gauge.settle()
gauge.watch(*flags)
until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
gauge.stop()
for archive, backup in zip(mesh.A, backups * FAULT):
    archive.restore(backup)
for archive in mesh.A:
    archive.p or archive.start()
mesh.settle()
append(log, rows(10, 19))
whole = log.read_bytes()
gauge.watch(*flags)
if FAULT:
    until(lambda: "write-off" in gauge.may("sync", "--timeout", "10s").err, "the loss is not told")
read = lambda: mesh.ada.may("get", "--stale", "gauge/level.csv")
gauge.may("sync", limit=600)
is_whole = read().out == whole
verdict(not is_whole, f"the logger has all {len(whole)} bytes, and get --stale gives {said(read())}")
