"""Under `datetime_utc,timezone,level`, `rows` reads the UTC times in the site's zone, and so five hours out, with exit 0
and no warning. Right: the times are in UTC.
"""

# Play: 5 s, steady

import json
import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

NAME = "timezone" if FAULT else "region"
FILES = [f"datetime_utc,{NAME},level\n" + "".join(f"2026-05-04 {h:02}:00:00,EST,1.{h}\n" for h in range(8, 12))]
RIGHT = [f"2026-05-04T{hour:02}:00:00+00:00" for hour in range(8, 12)]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for at, text in enumerate(FILES):
        gauge.put(f"log{at}.csv", text.encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/log", "--json", check=False)
    rows = [json.loads(line) for line in run.stdout.splitlines()]
    found = [row["time"] for row in rows]
    verdict(found == RIGHT, f"exit {run.returncode} with {found}, and the warnings {run.stderr[:200]}")
