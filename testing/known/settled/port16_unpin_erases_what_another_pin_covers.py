"""`unpin` of a live log erases last month's too, though that has a pin of its own, for which `pin` has exited 0.

A laptop has gauge/level.csv pinned. The logger has begun that again, so last month is listed as level~KEY.csv. Before a trip,
the analyst pins that name, and unpins the live log. `pin` exits 0, and wrongly says that no name starts so. With no link, the
pinned month cannot be read. With --prefix the pin is of `gauge/level~`. A `sync` after the `unpin` would fetch it again.

It breaks P45. The cause is `wanted_of` in reader/src/pins/keeper.rs, which files a part under its aside name only if no pin covers
its label's name. `drop_all_but` then finds it under no pin that is left. Right: it is filed under both, and reads with no link.
With --control the live log is never pinned.
"""

# Play: 15 s, steady

import sys

from _gate import Station
from _lazy import said
from _mesh import FAULT, bm, csv, mesh, stop, verdict

archives = mesh()
gauge = Station().start()
for first in 0, 100:
    gauge.add("level.csv", csv(first, 100))
    gauge.sync()
(gauge / "level.csv").write_text(csv(200, 2))
gauge.sync(2)
[month] = [f"gauge/{name}" for name, _ in gauge.names() if "~" in name]
if FAULT:
    bm("ada", "pin", "gauge/level.csv")
pinned = bm("ada", "pin", "--json", "gauge/level~" if "--prefix" in sys.argv else month)
if FAULT:
    bm("ada", "unpin", "gauge/level.csv")
for archive in archives:
    stop(archive)
run = bm("ada", "get", "--stale", month, check=False)
verdict(run.returncode, f"pin: {said(pinned)}; with no link, get: {said(run)}")
