"""A spreadsheet saves a log again with other line endings, by way of a file with a passing name.

Right: `rows` has each row once, and the files are as the logger wrote them.
"""

# Play: 15 s, race

import os

from _gate import HEADER, Station
from _mesh import FAULT, bm, csv, mesh, verdict
from _table import broken_promises

mesh()
gauge = Station().start()
for part in HEADER + csv(0, 150), csv(150, 150):
    gauge.add("level.csv", part)
    gauge.sync()
log, draft = gauge / "level.csv", gauge / ("A1B20000" if FAULT else ".A1B20000")
draft.write_bytes(log.read_bytes().replace(b"\n", b"\r\n"))
gauge.sync()
os.rename(log, gauge / "5C3E1F00.tmp")
os.rename(draft, log)
os.unlink(gauge / "5C3E1F00.tmp")
gauge.sync(4)
files, _, warnings = gauge.mirror()
verdict(*broken_promises(bm("ada", "rows", "gauge/*", check=False), files, warnings, 300))
