"""`rows -o FOLDER/` has read a growing file's ambiguous dates in the order of another file. When the 13th proves the other order,
only the months from then on are written again. The folder keeps the earlier rows under their false dates as well, for good, and
exits 0.
Right: the folder has the same rows as a new one would.
"""

# Play: 5 s, steady

import json
import os
import sys

import pyarrow.parquet

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, setup, verdict  # noqa: E402


def ask(reader, *words):
    """The rows, and whether the user was told of anything, by a warning or a refusal."""
    run = reader.call("rows", *words, "--json", check=False)
    is_told = run.returncode in (1, 2, 3) or run.returncode == 0 and bool(run.stderr.strip())
    return [json.loads(line) for line in run.stdout.splitlines()], is_told


july = lambda days: "".join(f"07/{day:02}/2026 10:00,{day}\n" for day in days)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    logger, folder = mesh.folder(), mesh.root / "table"
    (logger / "level-a.csv").write_text("time,Level\n13/03/2026 10:00,99\n")
    (logger / "level-b.csv").write_text("time,Level\n" + july(range(1, 13)))
    gauge.start("--watch", logger, "--watch-gather-for", "0s")
    gauge.call("sync")
    if FAULT:
        ask(mesh.admin, "gauge/level*", "-o", f"{folder}/")
    with open(logger / "level-b.csv", "a") as file:
        file.write(july([13]))
    gauge.call("sync")
    ask(mesh.admin, "gauge/level*", "-o", f"{folder}/")
    setup(len(ask(mesh.admin, "gauge/level*")[0]) == 14, "the rows did not arrive")
    count = sum(pyarrow.parquet.read_table(path).num_rows for path in folder.glob("*/*.parquet"))
    verdict(count == 14, f"the folder has {count} rows, for the table's 14")
