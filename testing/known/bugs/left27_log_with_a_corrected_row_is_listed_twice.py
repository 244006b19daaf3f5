"""One row of a log that has grown is corrected, and the file is written again. The old file stays listed beside the new
one, so `get -r` gives every other row twice, with a warning, and S3 refuses until an admin runs `settle`. 3246982c made
it a new version.

It breaks P58 and P59. Right: each row is listed once. With --control the log was written in one go.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
log, text = mesh.logger / "level.csv", rows(1, 600)
mesh.gauge.watch(mesh.logger)
for part in [rows(1, 300), rows(301, 600)] if FAULT else [text]:
    append(log, part)
    mesh.gauge.settle()
(mesh.root / "edited").write_bytes(text.replace(b",300,9.", b",300,22."))
(mesh.root / "edited").rename(log)
mesh.gauge.settle(3)
tally, names, run = mesh.tally()
verdict(sum(tally.values()) != 600, f"{names} have {sum(tally.values())} rows for 600; get -r: {said(run)}")
