"""If the first row's `time` cell is in a spelling that `rows` does not know, such as the unpadded `9:55:0` of many Arduino
loggers, every row of the file is dated at midnight, with no warning. `--since` with a time of day then leaves rows out, and
exits 0.
Right: the rows of the period come, or the user is told that the times of day were not read.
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


TIMES = ["9:55:0", "10:10:10", "14:25:10", "14:40:10"] if FAULT else ["09:55:00", "10:10:10", "14:25:10", "14:40:10"]
TEXT = "date,time,Level\n" + "".join(f"2026/5/4,{time},1.{at + 1}\n" for at, time in enumerate(TIMES))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level", "--since", "2026-05-04T12:00")
    levels = [row["Level"] for row in rows]
    verdict(levels == [1.3, 1.4] or FAULT and is_told, f"the afternoon has the levels {levels}, and nothing is said")
