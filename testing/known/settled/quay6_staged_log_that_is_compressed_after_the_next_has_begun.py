"""A log is put aside, and is compressed only after the logger has begun its next file. With --copy it is copied instead.

Right: `rows` has each row once, and the files are as the logger wrote them. With --control the new log begins at once.
"""

# Play: 15 s, steady

import gzip
import sys

from _gate import HEADER, Station
from _mesh import FAULT, bm, csv, mesh, verdict
from _table import broken_promises

mesh()
gauge = Station().start()
for part in HEADER + csv(0, 100), csv(100, 100):
    gauge.add("level.csv", part)
    gauge.sync()
staged = (gauge / "level.csv").rename(gauge / "level.tmp")
if FAULT:
    gauge.sync(2)
gauge.add("level.csv", HEADER + csv(200, 3))
gauge.sync(2)
if "--copy" in sys.argv:
    gauge.add("2026-05-28.csv", staged.read_bytes())
else:
    gauge.add("2026-05-28.csv.gz", gzip.compress(staged.read_bytes()))
staged.unlink()
gauge.sync(2)

files, _, warnings = gauge.mirror()
verdict(*broken_promises(bm("ada", "rows", "gauge/*", check=False), files, warnings, 203))
