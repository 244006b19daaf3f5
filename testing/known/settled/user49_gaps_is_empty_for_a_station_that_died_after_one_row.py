"""A logger writes its midnight row and dies. `rows --gaps` for that week lists nothing, and exits 0, as if the week were whole.
With no row in the period, or two, it does tell.
Right: it lists a gap.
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


LAST = ["2026-03-02 00:00"] + ([] if FAULT else ["2026-03-02 01:00"])
TEXT = "time,Level\n" + "".join(f"{time},1.5\n" for time in [f"2026-03-01 {hour:02}:00" for hour in range(24)] + LAST)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    gaps, is_told = ask(mesh.admin, "gauge/level", "--gaps", "--since", "2026-03-02", "--until", "2026-03-08")
    verdict(bool(gaps) or FAULT and is_told, "a week with one row of 168 has no gap")
