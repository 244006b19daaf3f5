"""A gateway has been out of reach since March the 1st, and has the later rows on its card. With `--until`, `rows --gaps` says that
they were `never_recorded`. ROWS.md says `unheard` if nothing later has arrived.
Right: the cause is not `never_recorded`.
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


rows_of = lambda day: "".join(f"2026-03-{day:02} {hour:02}:00,1.5\n" for hour in range(24))

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level-1.csv", ("time,Level\n" + rows_of(1)).encode(), "--wait")
    for archive in mesh.archives:
        archive.stop()
    gauge.put("level-2.csv", ("time,Level\n" + rows_of(2) + rows_of(3)).encode())
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    gaps, _ = ask(mesh.admin, "gauge/level", "--gaps", *(["--until", "2026-03-03"] if FAULT else []))
    setup(len(ask(mesh.admin, "gauge/level")[0]) == 24, "the gateway was heard after all")
    causes = [gap["cause"] for gap in gaps]
    verdict(bool(causes) and "never_recorded" not in causes, f"the causes are {causes}")
