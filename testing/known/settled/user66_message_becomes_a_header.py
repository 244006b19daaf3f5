"""A logger's message that has the word `Time` in a cell, such as `Time,synchronised`, is taken for a new header. All later
readings go to a column called `synchronised`, in silence. With more columns, they are all refused.
Right: the later rows stay under `Level`.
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


MESSAGE = "Time,synchronised" if FAULT else "Clock,synchronised"
TEXT = f"stamp,Level\n2026-05-04 10:00,1.1\n{MESSAGE}\n2026-05-04 10:15,1.2\n2026-05-04 10:30,1.3\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, _ = ask(mesh.admin, "gauge/level", "--stale")
    levels = [row.get("Level") for row in rows if row["time"]]
    verdict(levels == [1.1, 1.2, 1.3], f"the levels are {levels}")
