"""After `copytruncate` a log goes on with no header. `rows --columns Level` then leaves out every new row, exits 0 and says
nothing, so `--last 1` and the manual's flood alarm stay at the last reading before the rotation.
Right: the new rows come, or the user is told that rows with no header were left out.
"""

# Play: 5 s, steady

import json
import os
import shutil
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, setup, verdict  # noqa: E402


def ask(reader, *words):
    """The rows, and whether the user was told of anything, by a warning or a refusal."""
    run = reader.call("rows", *words, "--json", check=False)
    is_told = run.returncode in (1, 2, 3) or run.returncode == 0 and bool(run.stderr.strip())
    return [json.loads(line) for line in run.stdout.splitlines()], is_told


HEADER = "time,Level,BattV\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log = mesh.folder() / "level.csv"
    log.write_text(HEADER + "2026-05-04 10:00,1.1,12.9\n2026-05-04 10:15,1.2,12.9\n")
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    shutil.copy(log, log.with_suffix(".csv.1"))
    os.truncate(log, 0)
    gauge.call("sync")
    with open(log, "a") as file:
        file.write(("" if FAULT else HEADER) + "2026-05-04 10:30,2.9,12.8\n2026-05-04 10:45,3.4,12.8\n")
    gauge.call("sync")
    setup(b"3.4" in mesh.read("gauge/level.csv").stdout, "the new rows did not arrive")
    for flags, expected in ([], [1.1, 1.2, 2.9, 3.4]), (["--last", "1"], [3.4]):
        rows, is_told = ask(mesh.admin, "*/level*", "--columns", "Level", *flags)
        levels = [row.get("Level") for row in rows]
        if not (levels == expected or FAULT and is_told):
            verdict(False, f"with {flags} the levels are {levels}, and nothing is said")
    verdict(True, "")
