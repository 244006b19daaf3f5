"""ROWS.md says that a row from a clock that was reset always comes. If the time is in seconds since 1970, and the clock restarts
at 2000 or 1970, those rows are left out, with exit 3, even with `--stale`.
Right: they come.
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


RESTART = 946_684_800 if FAULT else 1_777_900_000
TEXT = f"ts,Level\n1777888800,1.1\n1777889700,1.2\n{RESTART},2.9\n{RESTART + 900},3.4\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    levels = sorted(row["Level"] for row in ask(mesh.admin, "gauge/level", "--stale")[0])
    verdict(levels == [1.1, 1.2, 2.9, 3.4], f"the levels are {levels}")
