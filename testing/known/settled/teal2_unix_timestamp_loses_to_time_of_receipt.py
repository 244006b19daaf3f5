"""In a table `id,received,timestamp,level` whose `timestamp` is a Unix time, `rows` dates each row by `received`, in silence.

With --rtc the earlier column is a clock that was never set. Right: the Unix time. With --control that stands first.
"""

# Play: 5 s, steady

import json
import sys

from ..mesh import Mesh
from ..outcome import FAULT, verdict

NAME, FORM = ("rtc", "2000-01-01 {:02}:00:00") if "--rtc" in sys.argv else ("received", "2026-06-20T10:00:{:02}Z")
LINES = [["id", NAME, "timestamp", "level"]]
LINES += [[str(it), FORM.format(it), str(1_777_852_800 + 3600 * it), f"1.{it}"] for it in range(8, 12)]
TEXT = "".join(",".join(it if FAULT else [it[0], it[2], it[1], it[3]]) + "\n" for it in LINES)
RIGHT = [f"2026-05-04T{hour:02}:00:00+00:00" for hour in range(8, 12)]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("log.csv", TEXT.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log.csv", "--json", check=False)
    found = [json.loads(line)["time"] for line in run.stdout.splitlines()]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
