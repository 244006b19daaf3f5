"""A logger's card has a sector of zeros. `rows` deletes the zeros, joins the start of one row to the end of a later one, and gives
that as a reading. It exits 0 and says nothing of it, or of the rows between.
Right: no value is given that the logger did not write, and the user is told of the damage.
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


TRUE = {f"2026-05-04T{at // 4:02}:{at % 4 * 15:02}:00": (100 + at) / 100 for at in range(60)}
WHOLE = "time,Level,BattV\n" + "".join(f"{time},{level:.2f},12.9\n" for time, level in TRUE.items())
# The hole runs from within one level to within another.
FROM, TO = WHOLE.index(",1.10,") + 2, WHOLE.index(",1.27,") + 3
TEXT = WHOLE[:FROM] + "\0" * (TO - FROM) + WHOLE[TO:] if FAULT else WHOLE

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", TEXT.encode(), "--wait")
    rows, is_told = ask(mesh.admin, "gauge/level")
    false = [row for row in rows if row["Level"] not in (None, TRUE.get(row["time"]))]
    verdict(not false and (len(rows) == len(TRUE) or FAULT and is_told), f"{len(rows)} of 60 rows, told: {is_told}, false: {false}")
