"""USGS tables of groundwater levels give each row's zone in `lev_tz_cd`. `rows` heeds only `tz_cd`, so with `--zone UTC` the time
is seven hours out, in silence.
Right: the row's own zone counts.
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


ZONE = "lev_tz_cd" if FAULT else "tz_cd"
TEXT = f"# made up\nagency_cd\tsite_no\tlev_dt\tlev_tm\t{ZONE}\tlev_va\n5s\t15s\t10d\t5d\t5s\t12s\nUSGS\t00000001\t2026-07-04\t09:20\tPDT\t21.5\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level", "--zone", "UTC")
    times = [row["time"] for row in rows]
    verdict(times == ["2026-07-04T16:20:00+00:00"] or FAULT and is_told, f"the times are {times}")
