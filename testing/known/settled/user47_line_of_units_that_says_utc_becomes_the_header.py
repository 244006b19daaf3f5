"""In a table with a line of units whose first is `UTC`, as ERDDAP writes them all, `rows` takes the units for the headings. The
columns are then called `meters` and `meters_3`, and the true names are gone, in silence.
Right: the columns have the names of the first line.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402


def ask(reader, *words):
    """The rows, and whether the user was told of anything, by a warning or a refusal."""
    run = reader.call("rows", *words, "--json", check=False)
    is_told = run.returncode in (1, 2, 3) or run.returncode == 0 and bool(run.stderr.strip())
    return [json.loads(line) for line in run.stdout.splitlines()], is_told


FIRST = "UTC" if FAULT else ""
TEXT = f"time,stage,offset,flow\n{FIRST},meters,meters,m3 s-1\n2026-05-04T10:00:00Z,1.5,0.2,40\n2026-05-04T10:15:00Z,1.6,0.2,44\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, _ = ask(mesh.admin, "gauge/level")
    verdict([row.get("stage") for row in rows] == [1.5, 1.6], f"the rows are {rows}")
