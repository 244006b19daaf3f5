"""A log gains twenty rows while its first 13 MB are being packed, and is begun again four seconds later.

Right: the rows are saved. With --control the log is not begun again.
"""

# Play: 80 s, race

import random
import time

from _gate import Station
from _mesh import FAULT, ROOT, csv, mesh, verdict

(ROOT / "table").write_text(
    "".join(f"{row},{''.join(random.choices('0123', k=400))}\n" for row in csv(0, 30_000).splitlines())
)
late = csv(30_000, 20)
mesh()
gauge = Station().start()
(ROOT / "table").rename(gauge / "burst.csv")
time.sleep(1.5)
gauge.add("burst.csv", late)
time.sleep(4)
if FAULT:
    (gauge / "burst.csv").write_text(csv(40_000, 10))
gauge.sync(3, seconds=300)

files, code, warnings = gauge.mirror()
lost = len(set(late.splitlines()) - set(b"".join(files.values()).decode().splitlines()))
alerts = [it["code"] for it in gauge.alerts()]
verdict(lost, f"{lost} of the last 20 rows are lost; exit {code}; alerts {alerts}; {str(warnings)[:200]}")
