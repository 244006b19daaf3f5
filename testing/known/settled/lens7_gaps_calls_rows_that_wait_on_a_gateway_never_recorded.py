"""With --until, `rows --gaps` says `never_recorded` of rows that wait on a gateway which is offline.

The gateway's link went down on the 3rd, and it has saved every row since. A report of the first week says that the last
four days were never recorded, with exit 0. Only a period that ends at the present moment gets `unheard`.

It breaks Q17 (the true cause; "`unheard` if nothing later has arrived"). Right: `unheard` or `waiting`.
With --control the report has no --until.
"""

# Play: 10 s, steady

import datetime

from ..links import Link
from ..mesh import Mesh, held
from ..outcome import FAULT, setup, until, verdict


def rows(hours):
    return "".join(f"{datetime.datetime(2025, 11, 1) + datetime.timedelta(hours=it)},{it}\n" for it in hours)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    link, log = Link().guard(gauge), mesh.folder() / "level.csv"
    log.write_text("time,number\n" + rows(range(72)))
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s", "--watch-interval", "1s")
    gauge.call("sync")
    link.cut()
    before = held(gauge)
    with open(log, "a") as file:
        file.write(rows(range(72, 240)))
    until(lambda: held(gauge) > before, "the gateway does not save its log")

    period = "--since", "2025-11-01", *(["--until", "2025-11-07"] if FAULT else [])
    gaps = mesh.admin.lines("rows", "*/level*", "--gaps", *period, check=False)
    setup(gaps, "no gap is listed")
    verdict(all(it["cause"] in ("unheard", "waiting") for it in gaps), f"--gaps says {gaps}")
