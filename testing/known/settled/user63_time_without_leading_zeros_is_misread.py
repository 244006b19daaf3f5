"""In a column of hhmmss that has lost its leading zeros, `1500` is a quarter past midnight. `rows` reads it as 15:00, in silence.
In one of hhmm, it refuses `0` and `15`.
Right: a column is read in one way throughout, or the user is told.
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


TIMES = [("04", 221500), ("04", 231500), ("05", 1500), ("05", 11500)]
TEXT = "date,time,Level\n" + "".join(f"2026-05-{day},{str(time).zfill(0 if FAULT else 6)},1.5\n" for day, time in TIMES)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    times = [row["time"][8:16] for row in rows if row["time"]]
    is_right = times == ["04T22:15", "04T23:15", "05T00:15", "05T01:15"]
    verdict(is_right or FAULT and is_told and "05T15:00" not in times, f"the times are {times}")
