"""A dated row that begins with `#`, such as one whose first cell is `#N/A`, is taken for a comment. It is dropped with exit 0 and
no warning. A file all of whose readings begin with `#` gives an empty table.
Right: the row comes, with that cell empty, or the user is told.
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


MISSING = "#N/A" if FAULT else "NA"
TEXT = f"flow,time,Level\n40,2026-05-04 10:00,1.1\n{MISSING},2026-05-04 10:15,3.9\n44,2026-05-04 10:30,1.3\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    levels = [row["Level"] for row in rows]
    verdict(levels == [1.1, 3.9, 1.3] or FAULT and is_told, f"the levels are {levels}, and nothing is said")
