"""A spreadsheet saves a log again with other line endings, by way of a file with a passing name. The station's files then have each row twice.

Right: they have each once.
"""

# Play: 15 s, race

import os

from _gate import HEADER, Station
from _mesh import csv, mesh, verdict

mesh()
gauge = Station().start()
for part in HEADER + csv(0, 150), csv(150, 150):
    gauge.add("level.csv", part)
    gauge.sync()
log, draft = gauge / "level.csv", gauge / "A1B20000"
draft.write_bytes(log.read_bytes().replace(b"\n", b"\r\n"))
gauge.sync()
os.rename(log, gauge / "5C3E1F00.tmp")
os.rename(draft, log)
os.unlink(gauge / "5C3E1F00.tmp")
gauge.sync(4)
files = gauge.mirror()[0]
copies = sum(it.count(csv(0, 1).strip().encode()) for it in files.values())
verdict(copies > 1, f"the first row is {copies} times in {sorted(files)}")
