"""Once a part of a log is retracted, `tail --follow` prints every compressed backup of that log whole, retracted rows and all.

Each backup repeats the log's whole history. The only warning is that some rows equal retracted ones, and none says that the others
come again. `get` of the backup has no warning at all. That breaks Q192 and Q194. The cause is `Other::agreement` in
cli/src/commands/tail/packed.rs, which reads the log without its retracted part, so that `of_whole_files` drops the stretch.
Right: no row comes twice. With --control nothing is retracted.
"""

# Play: 20 s, race

import gzip

from _known import *

mesh = Mesh()
mesh.ada.start()
mesh.gauge.watch(mesh.logger)
for some in rows(1, 100), rows(101, 110), rows(111, 200):
    append(mesh.logger / "level.csv", some)
    until(lambda some=some: mesh.gauge.settle() and some in mesh.ada.may("get", "gauge/level.csv").out, "it is not saved")
bad = next(it["id"] for it in mesh.ada.j("ls", "--objects", "gauge/") if it["size"] == len(rows(101, 110)))
FAULT and mesh.ada("retract", bad)
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
until(lambda: len(lines) >= 190, "the follower prints nothing")
(mesh.logger / "backup.csv.gz").write_bytes(gzip.compress(rows(1, 200)))
mesh.gauge.settle(3)
append(mesh.logger / "last.csv", rows(900, 900))
until(lambda: mesh.gauge.settle() and lines[-1]["name"] == "gauge/last.csv", "the last row is not printed")
twice = sum(count > 1 for count in collections.Counter(it["row"] for it in lines).values())
verdict(twice > 0, f"{twice} rows came twice, among {len(lines)} lines")
