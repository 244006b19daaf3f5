"""If another date, such as that of a calibration, stands before the column `timestamp`, `rows` takes it for the time of every row.
`--since` then gives nothing, with exit 0 and no warning.
Right: `timestamp` is the time, or the user is told that there were two to choose from.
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


CALIBRATED = "2025-11-20" if FAULT else "yes"
TEXT = "sensor,cal_date,timestamp,Level\n" + "".join(f"A1,{CALIBRATED},2026-05-04 1{at}:00:00,1.{at}\n" for at in range(3))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level", "--since", "2026-05-01")
    verdict(len(rows) == 3 or FAULT and is_told, f"May has {len(rows)} of its 3 rows, and nothing is said")
