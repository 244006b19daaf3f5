"""In a table `site,last_service,end_time,rain`, `rows` dates every row by the last service, with exit 0 and no warning.

Right: the column that moves on is the time. With --control that is called `time`.
"""

# Play: 5 s, steady

import json

from ..mesh import Mesh
from ..outcome import FAULT, verdict

TEXT = f"site,last_service,{'end_time' if FAULT else 'time'},rain\n"
TEXT += "".join(f"weir,2026-01-01,2026-05-04 {hour:02}:00:00,1.{hour}\n" for hour in range(8, 12))
RIGHT = [f"2026-05-04T{hour:02}:00:00" for hour in range(8, 12)]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("log.csv", TEXT.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log.csv", "--json", check=False)
    found = [json.loads(line)["time"] for line in run.stdout.splitlines()]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
