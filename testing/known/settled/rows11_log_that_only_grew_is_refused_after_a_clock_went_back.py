"""A log that only grew is refused as a conflict if its gateway's card was put back and its logger's clock has gone
back.

A power cut spoils the card and resets the logger's clock. The card is restored, and saves the log, with more rows,
before it has a link. The old card's file is the start of the new one, but has the later time, so since the fix of
K15 `get` exits 3. 3246982c gives the whole log.

It breaks P29 and WATCHING.md ("No clock decides which version is the latest"). Right: the whole log. With --control
the clock is right.
"""

# Play: 20 s, race

import os

from _gate import HEADER, Station
from _lazy import copy_folder
from _mesh import FAULT, csv, mesh, start, status, stop, verdict, within

archives = mesh()
copy_folder("gauge", "image")
gauge = Station().start()
gauge.add("level.csv", HEADER)
for first in (0, 100):
    gauge.add("level.csv", csv(first, 100))
    gauge.sync()
gauge.stop()
copy_folder("image", "gauge")
gauge.add("level.csv", csv(200, 100))
if FAULT:
    os.utime(gauge / "level.csv", (os.path.getmtime(gauge / "level.csv") - 3600,) * 2)
for name in archives:
    stop(name)
gauge.start()
within(20, lambda: status("gauge")["objects"]["unreplicated"] > 0)
for name in archives:
    start(name)
gauge.sync()
data, code, said = gauge.get("level.csv")
verdict(data != (gauge / "level.csv").read_bytes(), f"get exits {code} with {len(data)} bytes, and says {said[:300]!r}")
