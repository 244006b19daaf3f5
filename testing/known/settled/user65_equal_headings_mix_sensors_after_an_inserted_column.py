"""Equal headings are told apart by their place in the row, as `Temp_3` and `Temp_4`. After a column is inserted before them,
`Temp_4` has the third sensor's old readings and the second's new ones, in silence.
Right: no column has two sensors' values, or the user is told.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, setup, verdict  # noqa: E402


def ask(reader, *words):
    """The rows, and whether the user was told of anything, by a warning or a refusal."""
    run = reader.call("rows", *words, "--json", check=False)
    is_told = run.returncode in (1, 2, 3) or run.returncode == 0 and bool(run.stderr.strip())
    return [json.loads(line) for line in run.stdout.splitlines()], is_told


OLD = "time,Temp,Temp,Temp\n2026-05-04 10:00,11,22,33\n"
NEW = "time,Batt,Temp,Temp,Temp\n2026-05-04 10:15,12.9,11,22,33\n" if FAULT else "time,Temp,Temp,Temp,Batt\n2026-05-04 10:15,11,22,33,12.9\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level-1.csv", OLD.encode(), "--wait")
    gauge.put("level-2.csv", NEW.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    setup(len(rows) == 2 or is_told, "the rows did not arrive")
    mixed = [name for name in (rows or [{}])[0] if "Temp" in name and len({row[name] for row in rows} - {None}) > 1]
    verdict(not mixed or FAULT and is_told, f"{mixed} mix two sensors: {rows}")
