"""One row of `cal_time,report_date` is dated by the report, in silence, though a longer file is dated by the calibration.

Right: the calibration's time, or a refusal. With --control the second heading is `due_date`.
"""

# Play: 5 s, steady

import json

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

HEADER = "cal_time,report_date" if FAULT else "cal_time,due_date"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("log.csv", f"{HEADER}\n2026-05-08 10:00:00,2026-06-20\n".encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log.csv", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    verdict(
        run.returncode == 3 or [it["time"] for it in rows] == ["2026-05-08T10:00:00"],
        f"the rows are {rows}: {said(run)}",
    )
