"""HOBO's phone app heads a download that spans a change of clocks `Date-Time (EST/EDT)`. `rows` takes the first name for every
row, so half the year is an hour out, in silence, and `--zone America/New_York` cannot put it right.
Right: with that `--zone`, noon stays noon in both seasons, or the user is told.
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


ZONE = " (EST/EDT)" if FAULT else ""
TEXT = f"#,Date-Time{ZONE},Water Level (m)\n1,02/20/2026 12:00:00,1.1\n2,07/20/2026 12:00:00,1.2\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level", "--zone", "America/New_York")
    times = [row["time"] for row in rows]
    is_right = times == ["2026-02-20T12:00:00-05:00", "2026-07-20T12:00:00-04:00"]
    plain, is_told_too = ask(mesh.admin, "gauge/level")
    claims_winter = any((row["time"] or "").endswith("07-20T12:00:00-05:00") for row in plain) and not is_told_too
    verdict((is_right or FAULT and is_told) and not claims_winter, f"the times are {times}, and nothing is said")
