"""A file has a header and one reading with no line ending, and is overwritten in place with the next. The gateway saw the first
reading at several scans, but it is in no version, and nothing says so. Later ones are all saved, and so is the first if the
file is replaced by a rename.
Right: it can be read, or an alert tells of the loss.
"""

# Play: 15 s, steady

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


text = lambda hour: f"time,Level\n2026-05-04 1{hour}:00,1.{hour}5"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    table = mesh.folder() / "now.csv"
    gauge.start("--watch", table.parent, "--watch-gather-for", "0s")
    for hour in range(3):
        path = table if FAULT else table.with_name(".next")
        path.write_text(text(hour))
        path.rename(table)
        for _ in range(3):
            gauge.call("sync", check=False)
    levels = [row["Level"] for row in ask(mesh.admin, "gauge/now*", "--unended")[0]]
    setup(1.15 in levels, "the second reading did not arrive")
    verdict(1.05 in levels or FAULT and bool(gauge.status()["alerts"]), f"the levels are {levels}, and there is no alert")
