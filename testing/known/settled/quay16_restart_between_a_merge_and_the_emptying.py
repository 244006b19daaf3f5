"""The gateway restarts between `cat today.csv >> year.csv` and the emptying of the day.

Right: `rows` has each row once, and the files are as the logger wrote them. With --control the gateway does not restart.
"""

# Play: 10 s, steady

from _gate import Station
from _mesh import FAULT, bm, csv, mesh, verdict
from _table import broken_promises

mesh()
gauge = Station().start()
for half in range(2):
    gauge.add("year.csv", csv(100 * half, 100))
    gauge.add("today.csv", csv(200 + 100 * half, 100))
    gauge.sync()
gauge.add("year.csv", (gauge / "today.csv").read_bytes())
gauge.sync()
if FAULT:
    gauge.stop()
    gauge.start()
(gauge / "today.csv").write_bytes(b"")
gauge.sync(2)

files, _, warnings = gauge.mirror()
verdict(*broken_promises(bm("ada", "rows", "gauge/*", check=False), files, warnings, 400))
