"""A Python program lists a folder, reads its files, and then polls one log. Once a day's file is merged into that, every poll raises.

`NotWhole` comes at each opening after the log has grown, and the listing never lapses, since the polls keep it alive. PYTHON.md says that
it is raised once. The cause is `Listings.check` in python/blindmesh/listings.py, which leaves the merged file among those that were opened.
Right: one `NotWhole` at most. With --control the day's file is not merged.
"""

# Play: 15 s, race

from _known import *

import blindmesh

mesh, log = Mesh(), "gauge/all.csv"
mesh.ada.start()
append(mesh.logger / "all.csv", rows(1, 100))
append(mesh.logger / "day.csv", rows(101, 120))
mesh.gauge.watch(mesh.logger)
until(lambda: mesh.gauge.settle() and len(mesh.ada.j("ls", "--names", "gauge/")) == 2, "the logs are not saved")
files, refusals = filesystem(mesh.ada), []
for name in files.glob("gauge/*"):
    files.cat_file(name)
if FAULT:
    append(mesh.logger / "all.csv", rows(101, 120))
    (mesh.logger / "day.csv").unlink()
mesh.gauge.settle(2)
for row in range(121, 125):
    append(mesh.logger / "all.csv", rows(row, row))
    mesh.gauge.settle()
    try:
        files.cat_file(log)
    except blindmesh.NotWhole as error:
        refusals.append(str(error))
verdict(len(refusals) > 1, f"{len(refusals)} of 4 polls raised {refusals[:1]}")
