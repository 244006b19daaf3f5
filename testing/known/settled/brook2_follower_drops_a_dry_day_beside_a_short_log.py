"""`tail --follow` prints none of a compressed day's 288 undated rows, if today's log so far has a few rows just like them.

A rain gauge writes `0.0` all day. The follower says that the rows are printed as today's file's, though that has only seven.

That breaks Q191, and is a regression of the fix of lock13. The cause is `Heads::repeats_in` in cli/src/commands/tail/packed.rs.
Undated stretches count as repeats if together they are all of the text, and one short file may stand for any number of them.
Right: each other file stands for one stretch at most, so all 295 rows come. With --control yesterday's log is not compressed.
"""

# Play: 20 s, race

import gzip

from _known import *

mesh = Mesh()
mesh.ada.start()
yesterday = b"0.0\n" * 288
append(mesh.logger / f"rain.csv.1{'.gz' * FAULT}", gzip.compress(yesterday) if FAULT else yesterday)
append(mesh.logger / "rain.csv", b"0.0\n" * 7)
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle(3)
assert len(mesh.files()[0]) == 2, "the two logs are not saved"
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
until(lambda: lines, "nothing is printed")
append(mesh.logger / "last.csv", rows(900, 900))
until(lambda: mesh.gauge.settle() and lines[-1]["name"] == "gauge/last.csv", "the last row is not printed")
is_whole = within(8, lambda: len(lines) == 296)
verdict(not is_whole, f"{len(lines) - 1} of the gauge's 295 rows were printed")
