"""Every copy of a part of a log rots after logrotate has compressed it. The logger has all its rows, but it once stayed
unreadable. That broke P19.

Right: the rows can be read again, in either form. With --control the log is only renamed.
"""

# Play: 45 s, race

import gzip

from _known import *

mesh = Mesh()
gauge, ada, log = mesh.gauge, mesh.ada.start(), mesh.logger / "level.csv"
flags = [mesh.logger, "--disk-budget", "1kB"]
append(log, rows(0, 99))
gauge.watch(*flags)
gauge.settle()
append(log, noise(5_000_000))
gauge.settle(2)
whole = log.read_bytes()
if FAULT:
    (mesh.logger / "level.csv.1.gz").write_bytes(gzip.compress(whole))
    log.unlink()
else:
    log.rename(mesh.logger / "level.csv.1")
append(log, rows(100, 109))
gauge.settle(3)
gauge.watch(*flags)
until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
gauge.stop()
mesh.spread()
for large in mesh.root.glob("a[0-9]/data/large/*"):
    flip(large)
for archive in mesh.A:
    archive.may("verify")
mesh.settle()
gauge.watch(*flags)
for _ in range(2):
    sync = gauge.may("sync", limit=600)
files, run = mesh.files()
is_back = any(whole == (gzip.decompress(data) if name.endswith(".gz") else data) for name, data in files.items())
verdict(not is_back, f"sync exits {sync.rc}; get -r gives {sorted(files)} and exits {run.rc}: {run.err[:150]}")
