"""A preamble of one line of names and one of values, with the day of the download, comes out as a reading, with exit 0
and no warning. Right: the table has only the readings.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

DAY = "2026-05-09" if FAULT else "Saturday"
ROWS = "".join(f"2026-05-04 {hour:02}:00:00,1.{hour},12\n" for hour in range(8, 12))
FILES = [f"Site,Date,Operator,Interval\nWeir,{DAY},Ann,600\n\ntime,level,temp\n{ROWS}"]
RIGHT = [f"2026-05-04T{hour:02}:00:00" for hour in range(8, 12)]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["time"] for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
