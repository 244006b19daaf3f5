"""A rain gauge's stuck log is retracted. The other gauge's log was found just after it, and neither has grown since. So that
passes for a copy, and `rows` of its own pattern lacked its dry hours, with exit 0 and a warning.

It breaks P171. Right: all its rows, or exit 3. With --control the two gauges' columns have different names.
"""

# Play: 10 s, steady

import datetime

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict


def log(column, wet):
    start = datetime.datetime(2026, 11, 1)
    rows = (f"{start + datetime.timedelta(hours=it)},{0.0 if it % 10 else wet}\n" for it in range(100))
    return f"time,{column}\n" + "".join(rows)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    folder = mesh.folder()
    (folder / "north.csv").write_text(log("rain" if FAULT else "north_rain", 0.0))
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    gauge.call("sync")
    (folder / "south.csv").write_text(log("rain", 0.2))
    gauge.call("sync")
    mesh.admin.call("retract", "gauge/north.csv")
    run = mesh.admin.call("rows", "*/south*", check=False)
    count = len(run.stdout.splitlines()) - 1
    verdict(count == 100 or run.returncode == 3, f"`rows` gives {count} of 100 rows: {said(run)}")
