"""R writes midnight as a bare date. Under a heading with a zone, such as `DateTime_EST`, that row alone has no zone. Parquet is
refused, and with the `--zone UTC` that it asks for, each midnight is five hours early, in silence.
Right: the row stays between 23:45 and 00:15.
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


MIDNIGHT = "2026-01-05" if FAULT else "2026-01-05 00:00:00"
TEXT = f"DateTime_EST,Level\n2026-01-04 23:45:00,1\n{MIDNIGHT},2\n2026-01-05 00:15:00,3\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level", "--zone", "UTC")
    verdict([row["Level"] for row in rows] == [1, 2, 3] or FAULT and is_told, f"the times are {[row['time'] for row in rows]}")
