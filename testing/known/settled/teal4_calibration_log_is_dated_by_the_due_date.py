"""In a log `cal_time,due_date,slope`, `rows` dates each calibration a year ahead, by when the next is due, in silence.

With --deployment the first heading is `deployment_time`, and the second has one day of download for all rows.
Right: the first column, which moves on and has a time of day. With --control it is called `sample_time`.
"""

# Play: 5 s, steady

import json
import sys

from ..mesh import Mesh
from ..outcome import FAULT, verdict

IS_DEPLOYMENT = "--deployment" in sys.argv
FIRST, SECOND = ("deployment_time", "download_date") if IS_DEPLOYMENT else ("cal_time", "due_date")
RIGHT = [f"2026-05-{day:02}T08:00:00" for day in range(8, 12)]
TEXT = f"{FIRST if FAULT else 'sample_time'},{SECOND},slope\n"
TEXT += "".join(f"{it},{'2026-06-20' if IS_DEPLOYMENT else '2027' + it[4:10]},0.98\n" for it in RIGHT)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("log.csv", TEXT.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log.csv", "--json", check=False)
    found = [json.loads(line)["time"] for line in run.stdout.splitlines()]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
