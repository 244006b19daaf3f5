"""A logger's clock is reset, and it goes on writing. `rows --last 1` gives the reading from before the reset, with exit 0 and no
warning, so the manual's Grafana recipe shows an old level while the river rises. `--since` does warn.
Right: it gives the newest reading, or warns that later rows have no sure date.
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


DAY = "2000-01-01" if FAULT else "2026-05-05"
TEXT = f"time,Level\n2026-05-04 10:00,1.1\n2026-05-04 10:15,1.2\n{DAY} 00:15,2.9\n{DAY} 00:30,3.4\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "*/level*", "--columns", "Level", "--last", "1")
    verdict(any(row["Level"] == 3.4 for row in rows) or FAULT and is_told, f"the last row is {rows}, and nothing is said")
