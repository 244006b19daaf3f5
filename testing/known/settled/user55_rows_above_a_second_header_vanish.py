"""A logger writes a few rows, gets a new program with the time in another column, and writes a new header into the same file.
`rows` takes the first header and its rows for a preamble, and drops them with exit 0 and no warning.
Right: they come, or the user is told.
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


OLD = "site,time,Level\n" + "".join(f"weir,2026-05-04 {hour:02}:00,1.5\n" for hour in range(20))
NEW = "time,site,Level\n" + "".join(f"2026-05-05 {hour:02}:00,weir,2.5\n" for hour in range(24))
TEXT = OLD + NEW if FAULT else NEW + OLD

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    verdict(len(rows) == 44 or FAULT and is_told, f"it gives {len(rows)} of 44 rows, and nothing is said")
