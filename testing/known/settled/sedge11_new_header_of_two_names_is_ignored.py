"""If `timestamp,temp` follows `time,level` in one file, `rows` leaves the new header out, and gives its temperatures in
the column `level`. Right: they are in `temp`.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

NAME = "timestamp" if FAULT else "time"
FILES = [f"time,level\n2026-05-04 08:00:00,1.5\n{NAME},temp\n2026-05-04 09:00:00,21.5\n2026-05-04 10:00:00,21.6\n"]
RIGHT = [1.5, None, None]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row.get("level") for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
