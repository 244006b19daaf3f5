"""When a gateway saved a log again because the archives had lost a part, `tail --follow` printed all of its rows a second time.
That broke Q194.

Right: each row once. With --control nothing rots.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge, ada, log = mesh.gauge, mesh.ada.start(), mesh.logger / "level.csv"
flags = [mesh.logger, "--disk-budget", "1kB"]
append(log, rows(0, 99))
gauge.watch(*flags)
gauge.settle()
lines = ada.follow("tail", "--follow", "--all", "gauge/")
append(log, noise(5_000_000))
gauge.settle(2)
count = lambda row: sum(line.get("row") == row.decode().strip() for line in list(lines))
until(lambda: count(log.read_bytes()[-63:]), "the follower stands still")
gauge.watch(*flags)
until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
gauge.stop()
mesh.spread()
for large in list(mesh.root.glob("a[0-9]/data/large/*")) * FAULT:
    flip(large)
for archive in mesh.A:
    archive.may("verify")
mesh.settle()
gauge.watch(*flags)
for _ in range(4):
    time.sleep(2)
    sync = gauge.may("sync", "--timeout", "10s")
append(log, rows(100, 100))
gauge.settle()
until(lambda: count(rows(100, 100)), "the follower stands still")
verdict(count(rows(0, 0)) != 1, f"the first row is printed {count(rows(0, 0))} times, among {len(lines)} rows")
