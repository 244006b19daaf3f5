"""In a table `id,created_at,sample_date,nitrate`, `rows` dates each sample by when it was typed in, with exit 0 and no warning.

With --plain the day's heading is `date`, and the file is refused. Right: the day of the sample. With --control that stands first.
"""

# Play: 5 s, steady

import json
import sys

from ..mesh import Mesh
from ..outcome import FAULT, verdict

DAY = "date" if "--plain" in sys.argv else "sample_date"
LINES = [["id", "created_at", DAY, "nitrate"]]
LINES += [[str(day), f"2026-06-20 10:{day:02}:00", f"2026-05-{day:02}", f"1.{day}"] for day in range(8, 12)]
TEXT = "".join(",".join(it if FAULT else [it[0], it[2], it[1], it[3]]) + "\n" for it in LINES)
RIGHT = [it[2] for it in LINES[1:]]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("log.csv", TEXT.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log.csv", "--json", check=False)
    found = [json.loads(line)["time"] for line in run.stdout.splitlines()]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
