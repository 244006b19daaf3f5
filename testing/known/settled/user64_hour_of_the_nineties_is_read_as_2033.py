"""A time in the form yyyymmddhh, as Germany's weather service writes it, is taken for seconds since 1970 if it is before 2000. So
1997 becomes 2033, in silence.
Right: it is read as 1997, or the user is told that no date was found.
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


MINUTES = "" if FAULT else "00"
TEXT = "STATION;DATUM;RAIN\n" + "".join(f"7;19970701{hour:02}{MINUTES};0.{hour}\n" for hour in range(5))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    years = {(row["time"] or "none")[:4] for row in rows}
    verdict(years == {"1997"} or FAULT and is_told, f"the years are {years}, and nothing is said")
