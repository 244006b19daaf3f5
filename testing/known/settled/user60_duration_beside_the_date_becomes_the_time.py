"""Anything like a time that stands after the date, such as a duration, is taken for the time of day, even where a column is called
`Time`. Its own column vanishes, and nothing is said.
Right: `Time` gives the time of day.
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


ROWS = [("Date", "Duration", "Time", "Volume"), ("2026-05-04", "00:12:00", "10:00:00", "1"), ("2026-05-04", "00:05:00", "16:00:00", "2")]
TEXT = "".join(",".join(row[at] for at in ((0, 1, 2, 3) if FAULT else (0, 2, 1, 3))) + "\n" for row in ROWS)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    times = [row["time"] for row in rows]
    verdict(times == ["2026-05-04T10:00:00", "2026-05-04T16:00:00"] or FAULT and is_told, f"the times are {times}")
