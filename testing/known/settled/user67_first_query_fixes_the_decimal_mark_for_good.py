"""A tab-separated table has levels such as `1,002`. If a laptop asks while it has one row, its cache makes every later query judge
the decimal mark by that row alone. So it gives text where another laptop gives numbers.
Right: the same files give the same table.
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


LATER = "2026-05-04 10:15\t0,998\n2026-05-04 10:30\t1,004\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log = mesh.folder() / "level.txt"
    log.write_text("Zeit\tPegel\n2026-05-04 10:00\t1,002\n")
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    if FAULT:
        ask(mesh.admin, "gauge/level*")
    with open(log, "a") as file:
        file.write(LATER)
    gauge.call("sync")
    levels = [row["Pegel"] for row in ask(mesh.admin, "gauge/level*")[0]]
    verdict(levels == [1.002, 0.998, 1.004], f"the levels are {levels}")
