"""Campbell's older loggers write several arrays into one file, with no header. After the first long row, such as a day's summary,
`rows` refuses every shorter one, even with `--stale`.
Right: every line comes as a row.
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


hours = lambda day: "".join(f"101,2026,{day},{hour}00,1.5,12.9\n" for hour in range(1, 25))
SUMMARY = "124,2026,4,2400,1.4,1.9,12.1,3\n" if FAULT else "124,2026,4,2400,1.4,1.9\n"
TEXT = hours(4) + SUMMARY + hours(5)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, _ = ask(mesh.admin, "gauge/level", "--stale")
    verdict(len(rows) == 49, f"it gives {len(rows)} of 49 rows")
