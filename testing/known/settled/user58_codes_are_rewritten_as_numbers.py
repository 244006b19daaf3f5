"""Strings that look like numbers are rewritten, even where JSON has them in quotes: the device `24E124` becomes 2.4e125, the flags
`0010` become 10, and the firmware `1.10` becomes 1.1. The hexadecimal `00E1` becomes 0, even in a column of text.
Right: a code reads as the logger wrote it.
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


DEVICE, STATUS = ("24E124", "00E1") if FAULT else ("24F124", "00F1")
TEXT = (
    f'{{"time":"2026-05-04T10:00:00Z","device":"A81758","status":"00A0","Level":1.5}}\n'
    f'{{"time":"2026-05-04T10:15:00Z","device":"{DEVICE}","status":"{STATUS}","Level":1.6}}\n'
)

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, _ = ask(mesh.admin, "gauge/level")
    codes = [(row["device"], row["status"]) for row in rows]
    verdict(codes == [("A81758", "00A0"), (DEVICE, STATUS)], f"the codes are {codes}")
