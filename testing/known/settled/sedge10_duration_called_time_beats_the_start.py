"""Under `Date,Start,End,Time,Volume`, where `Time` is how long a pump ran, `rows` dates each run at 00:20. Right: it is
dated by its start.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

NAME = "Time" if FAULT else "Duration"
ROWS = "".join(f"2026-05-04,{hour:02}:00,{hour:02}:2{hour % 8},00:2{hour % 8},1.{hour}\n" for hour in range(8, 12))
FILES = [f"Date,Start,End,{NAME},Volume\n{ROWS}"]
RIGHT = [f"2026-05-04T{hour:02}:00:00" for hour in range(8, 12)]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["time"] for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
