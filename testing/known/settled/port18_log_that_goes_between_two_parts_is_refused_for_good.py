"""A log's confirmed rows are refused for good, if it is emptied after the first 16 MiB of a large addition were saved.

A logger is read out after an outage, and adds over 16 MiB to its log. The gateway saves that in parts, and the log is begun again
before the last. `sync` exits 0, and there is no alert. From then on `get` exits 3 for the old log, even for the rows that were confirmed
long before, and so does every `get -r` of the station. It says to read again later, but no more will come.
Neither `write-off` nor `settle` ends it.

It breaks P60 and READING.md ("That ends when the rest arrives"). The cause is `Tracker::cut` in
frontends/src/watch/tracker/cutting.rs, which sets `more_follows`. Nothing takes that back, or reports a loss, when the file goes.
Right: the gateway says that the rest is lost, and an admin can accept that. With --control the log is emptied after a `sync`.
"""

# Play: 15 s, race

import json
import random

from _gate import Station
from _mesh import FAULT, bm, csv, mesh, status, verdict, within

mesh()
gauge = Station().start()
gauge.add("level.csv", csv(0, 100))
gauge.sync()
before = status("gauge")["objects"]["held"]
# Only the rows after the first 16 MiB are slow to pack.
slow = "".join(f"2027-01-05 00:00:00,{random.randbytes(200).hex()}\n" for _ in range(10_000))
gauge.add("level.csv", "2027-01-04 00:00:00,0.0,0.0,0.0\n" * 530_000 + slow)
within(60, lambda: status("gauge")["objects"]["held"] > before)
if not FAULT:
    gauge.sync()
(gauge / "level.csv").write_text(csv(100, 3))
gauge.sync(3)

bm("ada", "write-off", "--yes", "gauge", check=False)
for line in bm("ada", "ls", "--names", "--json", "gauge/level~", check=False).stdout.splitlines():
    print(bm("ada", "settle", json.loads(line)["id"], check=False).stderr)
_, code, warnings = gauge.mirror()
verdict(code == 3 and not gauge.alerts(), f"get -r exits {code}: {warnings}")
