"""A log is put away with `cp` and `rm`, under another name, and a look falls between the two. It stays listed beside its
copy, so `get -r` gives every row twice, with a warning, and S3 refuses it until an admin runs `settle`.

It is what the fix of rows5 leaves, and breaks P58 ("each row once"). Right: each row once. --control uses `mv`.
"""

# Play: 10 s, race

from _known import *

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
tally, names, run = mesh.tally()
verdict(sum(tally.values()) != 288, f"{names} have {sum(tally.values())} rows for 288; get -r: {said(run)}")
