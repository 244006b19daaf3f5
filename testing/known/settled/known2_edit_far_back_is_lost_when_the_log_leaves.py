"""A row far back in a growing log of 7 MB is corrected, rows are added, and `sync` exits 0. The log is then rotated out
of the folder. The correction is never saved, even after `watch-finished-after`, so the mesh keeps for good a file that
the logger never had, and nothing says so. That breaks P59, P62 and "an edit is noticed within watch-finished-after".

Right: the correction arrives, as it does if the log is rotated within the folder (--control).
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge, log = mesh.gauge, mesh.logger / "level.csv"
gauge.watch(mesh.logger, "--watch-finished-after", "25s")
for part in rows(1, 200_000), rows(200_001, 200_005), rows(200_006, 200_010):
    append(log, part)
    gauge.settle(1.5)
overwrite(log, log.read_bytes().index(b"\n", log.stat().st_size // 3) - 4, b"0000")
append(log, rows(200_011, 200_015))
gauge.settle(1)
data = log.read_bytes()
log.rename((mesh.root if FAULT else mesh.logger) / "level.csv.1")
sync = gauge.settle(35)
files, run = mesh.files()
verdict(
    data not in files.values() and is_silent(run) and not gauge.alerts(),
    f"the correction is in {[name for name, it in files.items() if b',0000' in it]} of {sorted(files)}; sync says {sync.err!r}, get -r {run.err!r}; alerts {gauge.alerts()}",
)
