"""Each night a script copies the day's table to a dated name with `cp -p`, and deletes it a little later.

Right: `rows` has each row once, and the files are as the logger wrote them. With --control the file is renamed.
"""

# Play: 20 s, steady

import shutil

from _gate import Station
from _mesh import FAULT, bm, csv, mesh, verdict
from _table import broken_promises

mesh()
gauge = Station().start()
for day in range(3):
    if day:
        if FAULT:
            shutil.copy2(gauge / "today.csv", gauge / f"day{day}.csv")
            gauge.sync()
            (gauge / "today.csv").unlink()
        else:
            (gauge / "today.csv").rename(gauge / f"day{day}.csv")
        gauge.sync(4)
    gauge.add("today.csv", csv(288 * day, 288))
    gauge.sync()

files, _, warnings = gauge.mirror()
verdict(*broken_promises(bm("ada", "rows", "gauge/*", check=False), files, warnings, 864))
