"""`tail --follow` printed only one of four days of undated rows, if those were alike and three of them were compressed.

A rain gauge writes `0.0` all day, and logrotate has `delaycompress`. Right: all 1,159 rows come. With --control the days are not compressed.
"""

# Play: 20 s, race

import gzip

from _known import *

mesh = Mesh()
mesh.ada.start()
day = b"0.0\n" * 288
for age in 4, 3, 2:
    append(mesh.logger / f"rain.csv.{age}{'.gz' * FAULT}", gzip.compress(day, mtime=age) if FAULT else day)
append(mesh.logger / "rain.csv.1", day)
append(mesh.logger / "rain.csv", b"0.0\n" * 7)
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle(3)
assert len(mesh.files()[0]) == 5, "the five logs are not saved"
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
until(lambda: lines, "nothing is printed")
append(mesh.logger / "last.csv", rows(900, 900))
until(lambda: mesh.gauge.settle() and lines[-1]["name"] == "gauge/last.csv", "the last row is not printed")
is_whole = within(8, lambda: len(lines) == 1160)
verdict(not is_whole, f"{len(lines) - 1} of the gauge's 1,159 rows were printed")
