"""One row of `id,checked,sample_date` is dated by `checked`, in silence.

Right: the day of the sample, or a refusal. With --control the second heading is `entered`.
"""

# Play: 5 s, steady

import json

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

HEADER = "id,checked,sample_date" if FAULT else "id,entered,sample_date"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("log.csv", f"{HEADER}\n7,2026-06-20 10:00:00,2026-05-08\n".encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log.csv", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    verdict(run.returncode == 3 or [it["time"] for it in rows] == ["2026-05-08"], f"the rows are {rows}: {said(run)}")
