"""A column `period` of AM and PM is not shown, though the time beside it has 24 hours.

Right: the row has its PM. With --control the heading is `shift`.
"""

# Play: 5 s, steady

import json

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

HEADER = "time,period,level" if FAULT else "time,shift,level"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("log.csv", f"{HEADER}\n2026-05-08 20:00:00,PM,1\n".encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log.csv", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    verdict(any("PM" in it.values() for it in rows), f"the rows are {rows}: {said(run)}")
