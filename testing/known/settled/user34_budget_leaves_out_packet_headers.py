"""For the rows of a watched log, which go one at a time, the budget counts about 60% of the IP bytes on the link.

Right: it counts at least 85%.
"""

# Play: 30 s, steady

import time

from ...fleet.links import Line
from ..mesh import RadioMesh
from ..outcome import verdict

with RadioMesh(Line(round_trip_ms=1)) as mesh:
    (gauge,), log = mesh.usual(), mesh.folder() / "level.csv"
    log.write_text("time,level\n")
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s", "--watch-interval", "200ms")
    gauge.call("sync")
    counts = lambda: (gauge.status()["link"]["spent"], mesh.links.billed_bytes())
    before = counts()
    for day in range(10, 20):
        with open(log, "a") as file:
            print(f"2026-11-{day} 12:00:00,1.{day}", file=file)
        time.sleep(2)
    counted, billed = (now - then for now, then in zip(counts(), before, strict=True))
    print(f"Ten rows took {billed} IP bytes, and the budget counted {counted}.")
    verdict(counted >= 0.85 * billed > 0, f"ten rows took {billed} IP bytes, and the budget counted {counted}")
