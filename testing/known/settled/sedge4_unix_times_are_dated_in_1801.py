"""If the Unix times of a short file all spell an hour as yyyymmddhh, and one is a second late, `rows` dates them in
1801, with exit 0 and no warning. Right: they are of 27 January 2027.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

LATE = int(FAULT)
FILES = ["time,level\n" + "".join(f"{1801010100 + 600 * at + LATE * (at == 2)},1.{at}\n" for at in range(6))]
RIGHT = ["2027-01-27"] * 6

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["time"][:10] for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
