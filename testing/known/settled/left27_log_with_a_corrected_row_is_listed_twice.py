"""One row of a log that has grown is corrected, and the file is written again.

Right: `rows` has each row once, and the corrected one both ways. Reads warn of the earlier file. With --control the log was written in one go.
"""

# Play: 10 s, race

from _known import *
from _table import broken_promises

mesh = Mesh()
log, text = mesh.logger / "level.csv", rows(1, 600)
mesh.gauge.watch(mesh.logger)
for part in [rows(1, 300), rows(301, 600)] if FAULT else [text]:
    append(log, part)
    mesh.gauge.settle()
(mesh.root / "edited").write_bytes(text.replace(b",300,9.", b",300,22."))
(mesh.root / "edited").rename(log)
mesh.gauge.settle(3)
files, run = mesh.files()
verdict(*broken_promises(mesh.ada.may("rows", "gauge/*"), files, run.err, 600, rivals=1))
