"""With `--zone`, rows of the repeated hour that are also in a trimmed copy come twice, an hour apart, with exit 0.
Right: each comes once.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

DAY = "2026-11-01" if FAULT else "2026-11-02"
HOURS = ["00:30", "01:00", "01:30", "01:00", "01:30", "02:00"]
ROWS = [f"{DAY} {hour}:00,{at},1.{at}\n" for at, hour in enumerate(HOURS)]
FILES = ["time,record,level\n" + "".join(rows) for rows in (ROWS, ROWS[3:])]
RIGHT = list(range(6))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", "--zone", "America/New_York", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["record"] for row in rows]
    verdict(sorted(found) == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
