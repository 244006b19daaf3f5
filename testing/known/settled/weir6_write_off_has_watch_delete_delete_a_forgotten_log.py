"""`watch-delete` deletes the only copy of a log's rows, after the `write-off` that `sync` has advised.

Every archive is put back from a backup, and so loses the middle of a live log. The gateway's `sync` says to put those files
again, and then to run `write-off`. But `put` refuses a watched file's name, and the watcher does not save the log again.
After `write-off` the gateway takes the log for confirmed, and deletes it once it is finished.

It breaks B16 and P63. The cause: `Owed::write_off` (sync/src/publisher/owed.rs) forgets the lost positions, while the
watcher (frontends/src/watch/tracker/proof.rs) puts off saving a log again until it is finished, and keeps no note of that.
Right: the log is saved again before it is deleted. With --control nothing is written off until then.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge, log, backups = mesh.gauge, mesh.logger / "level.csv", []
flags = [mesh.logger, "--disk-budget", "1kB", "--watch-delete"]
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
for archive, backup in zip(mesh.A, backups):
    archive.restore(backup)
for archive in mesh.A:
    archive.start()
mesh.settle()
append(log, rows(10, 19))
whole = log.read_bytes()
gauge.watch(*flags)
until(lambda: "write-off" in gauge.may("sync", "--timeout", "10s").err, "the loss is not told")
time.sleep(2)
if FAULT:
    gauge("write-off")
gauge.watch(*flags, "--watch-finished-after", "2s")
within(30, lambda: gauge.may("sync") and not log.exists())
read = mesh.ada.may("get", "--stale", "gauge/level.csv")
verdict(
    not log.exists() and read.out != whole,
    f"the log is deleted: {not log.exists()}; {len(read.out)} of its {len(whole)} bytes can be read",
)
