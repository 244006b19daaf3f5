"""A table has its time in the columns year, month, day and hour, after a counter of milliseconds since the logger's start. The
librarian reads later rows without their header, and takes a counter of ten digits for a date. Other laptops then pass over
those rows: `--since` gives none, with exit 0 and no warning.
Right: a read gives the same with a librarian as with `--from-batches`.
"""

# Play: 10 s, steady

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


# Ten digits that begin with 1 are the twelfth to the twenty-third day after a start.
START_MS = 1_000_000_000 if FAULT else 100_000_000
rows_of = lambda day: "".join(f"{START_MS + (day * 24 + hour) * 3_600_000},2026,3,{day},{hour},1.{hour}\n" for hour in range(24))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    (reader,) = mesh.enrol("analyst", ["reader"])
    # A station with only a few objects is read without the librarian.
    notes = mesh.folder("notes")
    for number in range(300):
        (notes / f"{number}.txt").write_text(f"note {number}\n")
    gauge.call("put", "--wait", notes)
    log = mesh.folder() / "level.csv"
    log.write_text("millis,year,month,day,hour,Level\n" + rows_of(1))
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    for day in range(2, 8):
        with open(log, "a") as file:
            file.write(rows_of(day))
        gauge.call("sync")
    mesh.admin.call("librarian", "appoint", "admin")
    mesh.admin.call("librarian", "update")
    mesh.admin.call("sync")
    reader.call("sync")
    period = ["gauge/level*", "--since", "2026-03-03", "--until", "2026-03-05"]
    rows, _ = ask(reader, *period)
    setup(len(ask(reader, *period, "--from-batches")[0]) == 72, "the rows did not arrive")
    verdict(len(rows) == 72, f"with a librarian the period has {len(rows)} of its 72 rows")
