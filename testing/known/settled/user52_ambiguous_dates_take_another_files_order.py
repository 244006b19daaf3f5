"""Two downloads of one logger were made on laptops with different settings. One proves day first, so `rows` reads the other's
`07/01/2026` to `07/03/2026` as the 7th of January, February and March, in silence. ROWS.md says that an ambiguous date needs
`--dates`.
Right: it refuses, or says which order it has assumed, or finds the true one.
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


MARCH = "time,Level\n13/03/2026 10:00,1.1\n14/03/2026 10:00,1.2\n"
DAYS = [1, 2, 3] + ([] if FAULT else [13])
JULY = "time,Level\n" + "".join(f"07/{day:02}/2026 {hour:02}:00,2\n" for day in DAYS for hour in range(24))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level-march.csv", MARCH.encode(), "--wait")
    gauge.put("level-july.csv", JULY.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    months = sorted({row["time"][:7] for row in rows if row["Level"] == 2})
    verdict(months == ["2026-07"] or FAULT and is_told, f"July's rows are in {months}, and nothing is said")
