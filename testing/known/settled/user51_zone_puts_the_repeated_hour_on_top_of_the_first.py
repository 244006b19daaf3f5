"""A logger's clock follows summer time, so one hour comes twice in autumn. With `--zone`, both passes get summer's offset. The
second is an hour early, and `--gaps` reports an hour that was `never_recorded`. In dry weather there is no warning.
Right: the rows are half an hour apart, or the user is told that these times are ambiguous.
"""

# Play: 5 s, steady

import json
import os
import sys
from datetime import datetime

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402


def ask(reader, *words):
    """The rows, and whether the user was told of anything, by a warning or a refusal."""
    run = reader.call("rows", *words, "--json", check=False)
    is_told = run.returncode in (1, 2, 3) or run.returncode == 0 and bool(run.stderr.strip())
    return [json.loads(line) for line in run.stdout.splitlines()], is_told


DAY, HOURS = ("2026-11-01", [0, 1, 1, 2]) if FAULT else ("2026-11-02", [0, 1, 2, 3])
TEXT = "time,rain\n" + "".join(f"{DAY} {hour:02}:{minute:02},0\n" for hour in HOURS for minute in (0, 30))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level", "--zone", "America/New_York")
    seconds = [datetime.fromisoformat(row["time"]).timestamp() for row in rows]
    steps = [later - earlier for earlier, later in zip(seconds, seconds[1:])]
    verdict(steps == [1800] * 7 or FAULT and is_told, f"the steps are {steps} s, and nothing is said")
