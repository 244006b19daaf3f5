"""A log is put away with `cp` and `rm`, under another name, and a look falls between the two.

Right: `rows` has each row once, and the files are as the logger wrote them. With --control it is moved.
"""

# Play: 10 s, race

from _known import *
from _table import broken_promises

mesh = Mesh()
log, copy = mesh.logger / "level.csv", mesh.logger / "day-1.csv"
mesh.gauge.watch(mesh.logger)
for first in 1, 145:
    append(log, rows(first, first + 143))
    mesh.gauge.settle()
(shutil.copy if FAULT else shutil.move)(log, copy)
mesh.gauge.settle(2)
log.unlink(missing_ok=True)
mesh.gauge.settle(2)
files, run = mesh.files()
verdict(*broken_promises(mesh.ada.may("rows", "gauge/*"), files, run.err, 288))
