"""A script runs `cp current/level.csv done/`, and deletes the log a look later.

Right: only done/level.csv is listed. With --control the log is at the top of the folder.
"""

# Play: 10 s, steady

import shutil

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge, name = Station().start(), "current/" * FAULT + "level.csv"
for part in HEADER + csv(0, 100), csv(100, 100):
    gauge.add(name, part)
    gauge.sync()
shutil.copy(gauge / name, gauge / "done/level.csv")
gauge.sync()
(gauge / name).unlink()
gauge.sync(2)
files, code, warnings = gauge.mirror()
verdict(len(files) > 1, f"{sorted(files)} are listed; exit {code}, warnings {str(warnings)[:200]}")
