"""A collector writes each batch over the last, in one file, with no ending on the last line. WATCHING.md says to declare that in
`watch-logs`. The gateway sees each batch at several scans, and yet from the second on it never saves the last row. `sync` exits
with 0, there is no alert, and `rows` says nothing. Undeclared, every row is saved.
Right: every row can be read, if need be with `--unended`, or an alert or a warning tells of the loss.
"""

# Play: 20 s, steady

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


ENDING = "" if FAULT else "\n"
batch = lambda day: "time,Level\n" + "\n".join(f"2026-05-0{day} 1{hour}:00,{day}.{hour}5" for hour in range(3)) + ENDING

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    table = mesh.folder() / "level.csv"
    gauge.start("--watch", table.parent, "--watch-logs", "*.csv", "--watch-gather-for", "0s")
    for day in range(1, 6):
        table.write_text(batch(day))
        for _ in range(3):
            gauge.call("sync", check=False)
    # The present file's last row may rightly wait for its ending.
    with open(table, "a") as file:
        file.write("\n")
    gauge.call("sync", check=False)
    rows, _ = ask(mesh.admin, "gauge/level*", "--unended")
    is_told = mesh.admin.call("rows", "gauge/level*", "--unended", check=False).returncode == 3 or gauge.status()["alerts"]
    setup(len(rows) >= 10, "the batches did not arrive")
    lost = sorted({f"2026-05-0{day}T1{hour}:00:00" for day in range(1, 6) for hour in range(3)} - {row["time"] for row in rows})
    verdict(not lost or FAULT and bool(is_told), f"the rows of {lost} are in no file, and nothing is said")
