"""In Solinst's `.lev` files the rows have no headings, and follow a preamble. `rows` takes some line of that preamble for the
headings. It then refuses every row, even with `--stale`, or calls the columns `=Deg` and `C`.
Right: the readings come, with their times, at least with `--stale`.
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


PREAMBLE = "Data file.\n[Channel 1]\n  Identification =Level\n[Channel 2]\n  Identification =Temperature\n  Unit =Deg C\n[Data]\n 30\n"
ROWS = "".join(f"2026/05/04 10:{at:02}:00.0     1.5{at % 10}1     8.31     21.94\n" for at in range(30))
TEXT = PREAMBLE + ROWS + "END OF DATA\n" if FAULT else ROWS

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, _ = ask(mesh.admin, "gauge/level", "--stale")
    count = sum(1 for row in rows if row["time"] and 21.94 in row.values())
    verdict(count == 30, f"it gives {count} of 30 readings")
