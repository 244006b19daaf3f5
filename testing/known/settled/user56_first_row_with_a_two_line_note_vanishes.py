"""A quoted cell that spans lines is a known limit, which gives exit 3. But in a file's first row, its two lines are taken for part
of the header, and the reading is dropped with exit 0 and no warning.
Right: the row comes, or the user is told.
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


NOTE = "set up\nby the bridge" if FAULT else "set up by the bridge"
TEXT = f'time,Level,note,by,flag\n2026-05-04 10:00,1.1,"{NOTE}",ada,ok\n2026-05-04 10:15,1.2,,,\n2026-05-04 10:30,1.3,,,\n'

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    verdict(len(rows) == 3 or FAULT and is_told, f"it gives {len(rows)} of 3 rows, and nothing is said")
