"""A name that is a hard link to a whole file of text is never saved, though `sync` exits 0 with no alert.

A job writes each day's report once, and runs `ln -f dayN.report latest.report`. `get latest.report` says that it was
not found. Before the fix of rows14 it gave the latest report.

It breaks P60 and P64. The cause is `Scan::may_be_a_log` in frontends/src/watch/matching/mod.rs, which takes any text with
a line for a log, though it has no rows and never grew. Right: the name reads as the latest report.
With --control the job copies the file.
"""

# Play: 10 s, steady

import os
import shutil

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station().start()
for day in range(2):
    report = f"Daily report\nThe battery is {['good', 'low'][day]}\n"
    gauge.add(f"day{day}.report", report)
    gauge.sync()
    (gauge / "latest.report").unlink(missing_ok=True)
    (os.link if FAULT else shutil.copy)(gauge / f"day{day}.report", gauge / "latest.report")
    gauge.sync()
data, code, said = gauge.get("latest.report")
verdict(data != report.encode(), f"get exits {code}, and says {said!r}; alerts: {gauge.alerts()}")
