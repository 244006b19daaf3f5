"""A line that has lost its start, in a log of Unix times, comes out as a reading of 1970 with its temperature as the
level, and exit 0. Right: the line is not understood.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

TORN = "5.3,21.5\n" if FAULT else ""
FILES = [f"time,level,temp\n1777888800,15.2,21.4\n{TORN}1777889400,15.4,21.6\n"]
RIGHT = [15.2, 15.4]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["level"] for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
