"""Where AM or PM is a cell of its own, as in any table that is separated by blanks, the afternoon's rows are put twelve hours
early, in silence.
Right: they have their true times, or the user is told.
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


JOINT, HEADER = (",", "Date,Time,AM/PM,Level") if FAULT else (" ", "Date,Time,Level")
TEXT = f"{HEADER}\n2026-05-04,11:45:00{JOINT}AM,1.5\n2026-05-04,01:00:00{JOINT}PM,1.7\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    times = [row["time"] for row in rows]
    verdict(times == ["2026-05-04T11:45:00", "2026-05-04T13:00:00"] or FAULT and is_told, f"the times are {times}")
