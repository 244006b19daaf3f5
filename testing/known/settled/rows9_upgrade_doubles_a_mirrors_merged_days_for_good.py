"""After a laptop's upgrade, `get -r` adds every day that was ever merged to a clean mirror, and the advised `settle`
does not take them out.

A gateway of 3246982c has seen three days appended to year.csv. The mirror has only year.csv. The upgraded laptop's
nightly `get -r` fetches the three days again, and gives the id to settle. After the `settle`, each run exits 0,
keeps those copies, and says that "no other file here has all its rows", which is untrue: year.csv beside them has.
Whoever believes that keeps each row twice.

Right: after the `settle`, the mirror has only year.csv. --control runs today's program throughout.
"""

# Play: 20 s, race

import os
import re
import sys

import _mesh
from _gate import HEADER, Station
from _mesh import FAULT, ROOT, bm, csv, mesh, start, stop, verdict
from _needs import old

TODAYS = _mesh.PROGRAM
if FAULT:
    _mesh.PROGRAM = old("3246982c")
    if not os.path.exists(_mesh.PROGRAM):
        print("set-up failed: no earlier release")
        sys.exit(2)


def update():
    said = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "mirror").stderr.decode()
    return sorted(os.listdir(ROOT / "mirror/gauge")), said


archives = mesh()
gauge = Station().start()
gauge.add("year.csv", HEADER + csv(0, 100))
for day in (1, 2, 3):
    gauge.add("today.csv", HEADER + csv(100 * day, 100))
    gauge.sync()
    gauge.add("year.csv", csv(100 * day, 100))
    (gauge / "today.csv").unlink()
    gauge.sync()
    gauge.sync()
before = update()[0]
_mesh.PROGRAM = TODAYS
for name in archives:
    stop(name)
    start(name)
for each in set(re.findall("settle ([0-9a-f]{64})", update()[1])):
    bm("ada", "settle", each)
after, said = update()
verdict(after != ["year.csv"], f"the mirror had {before}, and now has {after}; get -r says {said[-110:]!r}")
