"""Under `id,sample_time,level,date`, a file of one row is dated by `date`, and a longer one by `sample_time`. A row that
both have comes twice, with exit 0 and no warning. Right: it comes once.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

ROWS = [f"7,2026-05-04 {hour:02}:00:00,1.{hour},2026-05-04\n" for hour in range(8, 12)]
FILES = ["id,sample_time,level,date\n" + "".join(rows) for rows in (ROWS[: 1 if FAULT else 2], ROWS)]
RIGHT = [f"2026-05-04T{hour:02}:00:00" for hour in range(8, 12)]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["time"] for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
