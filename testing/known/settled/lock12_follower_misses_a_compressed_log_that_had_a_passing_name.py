"""A logger writes `day.csv.gz.new`, and renames it to `day.csv.gz` after the gateway has looked. No follower printed its rows.

Right: they are printed. With --control it has its last name from the start.
"""

# Play: 20 s, race

import gzip

from _known import *

mesh = Mesh()
mesh.ada.start()
(path := mesh.logger / ("day.csv.gz" + ".new" * FAULT)).write_bytes(gzip.compress(rows(1, 100)))
mesh.gauge.watch(mesh.logger)
until(lambda: mesh.gauge.settle() and mesh.ada.may("get", f"gauge/{path.name}").rc == 0, "it is not saved")
path.rename(mesh.logger / "day.csv.gz")
until(lambda: mesh.gauge.settle() and mesh.ada.may("get", "gauge/day.csv.gz").rc == 0, "the rename is not saved")
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
verdict(not within(10, lambda: len(lines) == 100), f"{len(lines)} of 100 rows were printed")
