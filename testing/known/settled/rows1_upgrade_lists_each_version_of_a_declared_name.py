"""After an upgrade, every earlier version of a name that was always declared `watch-overwritten` is listed as a file,
and S3 refuses each.

A logger appends to window.csv and trims it to its last 200 rows. The gateway has always had `--watch-overwritten
window.csv`. 3246982c lists one file. Once the laptop is upgraded, it lists one more file for each trim in the
station's history, each with a warning and a `settle` id of its own. The CHANGELOG's remedy is to declare the name,
which ends nothing: it is declared, and is saved again here.

It breaks WATCHING.md ("An overwritten name lists only its present file, even if the earlier ones grew"). Right: one
file, at the latest once the upgraded gateway has saved the name. --control runs today's program throughout.
"""

# Play: 20 s, race

import os
import sys

import _mesh
from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, s3_get, serve_s3, start, stop, verdict
from _needs import old

TODAYS = _mesh.PROGRAM
if FAULT:
    _mesh.PROGRAM = old("3246982c")
    if not os.path.exists(_mesh.PROGRAM):
        print("set-up failed: no earlier release")
        sys.exit(2)


def add_and_trim(number):
    gauge.add("window.csv", csv(200 + number, 1))
    gauge.sync(0.5)
    (gauge / "window.tmp").write_text(HEADER + "".join((gauge / "window.csv").read_text().splitlines(True)[-200:]))
    (gauge / "window.tmp").rename(gauge / "window.csv")
    gauge.sync()


archives = mesh()
gauge = Station("gauge", "--watch-overwritten", "window.csv").start()
gauge.add("window.csv", HEADER + csv(0, 200))
gauge.sync()
for number in range(6):
    add_and_trim(number)
before = gauge.mirror()[0]

_mesh.PROGRAM = TODAYS
for name in archives:
    stop(name)
    start(name)
gauge.stop()
gauge.start()
for number in (6, 7):
    add_and_trim(number)
files, code, warnings = gauge.mirror()
s3 = serve_s3()
refused = [name for name in files if isinstance(s3_get(s3, f"gauge/{name}"), int)]
verdict(
    len(files) > 1,
    f"{len(before)} file before the upgrade, {len(files)} after; exit {code}, {len(warnings)} warnings; S3 refuses {len(refused)}",
)
