"""A failing logger with an interval of an hour wakes once after two days, and once more after another four. `--gaps` takes the
last step for its usual one, and does not list the two days.
Right: both gaps are listed.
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


LATE = ["2026-03-04 00:00", "2026-03-08 00:00"] + ([] if FAULT else ["2026-03-08 01:00", "2026-03-08 02:00"])
TEXT = "time,Level\n" + "".join(f"{time},1.5\n" for time in [f"2026-03-01 {hour:02}:00" for hour in range(24)] + LATE)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    starts = [gap["time"] for gap in ask(mesh.admin, "gauge/level", "--gaps")[0]]
    verdict("2026-03-01T23:00:00" in starts, f"the gaps begin at {starts}")
