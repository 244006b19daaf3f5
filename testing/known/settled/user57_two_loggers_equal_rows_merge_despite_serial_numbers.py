"""ROWS.md lets two instruments share a pattern if their headers have serial numbers. Spelled `SerialNumber`, `SerialNo` or `Serial
Num`, those are not seen, and the two gauges' equal readings become one, in silence.
Right: both gauges' rows come, or the user is told.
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


LABEL = "SerialNumber" if FAULT else "Serial Number"
table = lambda serial: f"{LABEL}: {serial}\n\ntime,rain\n2026-05-04 10:00,0\n2026-05-04 11:00,0.2\n".encode()

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("rain-north.csv", table(1101), "--wait")
    gauge.put("rain-south.csv", table(1102), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/rain")
    verdict(len(rows) == 4 or FAULT and is_told, f"it gives {len(rows)} of 4 rows, and nothing is said")
