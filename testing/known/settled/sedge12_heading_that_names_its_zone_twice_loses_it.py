"""Under `Time (UTC+1/CET)`, `rows` drops the zone, so that `--zone UTC` gives times that are an hour out, with exit 0
and no warning. Right: the offset is used.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

ZONE = "UTC+1/CET" if FAULT else "UTC+1"
FILES = [f"Time ({ZONE}),level\n2026-01-05 10:00:00,1.5\n"]
RIGHT = ["2026-01-05T09:00:00+00:00"]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", "--zone", "UTC", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["time"] for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
