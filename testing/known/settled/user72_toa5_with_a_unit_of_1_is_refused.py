"""If a TOA5 file gives a ratio the unit `1`, its lines of units and of processing are taken for bad rows. Every query exits with
3, and Python raises NotWhole.
Right: it exits with 0.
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


UNIT = "1" if FAULT else "ratio"
TEXT = (
    '"TOA5","weir","CR1000","1234","OS32","CPU:weir.CR1","5678","Sun"\n"TIMESTAMP","RECORD","Albedo"\n'
    f'"TS","RN","{UNIT}"\n"","","Avg"\n"2026-05-04 10:00:00",0,0.42\n'
)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    verdict(len(rows) == 1 and not is_told, "a whole file is said to lack rows")
