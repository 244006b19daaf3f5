"""`rows_to_sqlite.py` stores a row without its readings, in silence, if the row has the byte 0x85 or a separator such
as 0x1E.

That byte is `…` as Windows saves it, and half of many letters in Shift-JIS and GBK. `tail` gives it as U+0085, at which
Python's `splitlines` cuts, and the example keeps only the first piece. Its bookmark then passes the row.

Right: each row has its three fields. With --control the note has three dots.
"""

# Play: 5 s, race

import json
import os
import sqlite3
import subprocess
import sys
from pathlib import Path

from _client import put
from _mesh import FAULT, ROOT, RUNNING, mesh, start, verdict, within

import blindmesh

mesh()
start("ada")
put("level.csv", f"12:00,ok,100\r\n12:05,rising{'…' if FAULT else '...'},2400\r\n".encode("cp1252"))
example = Path(blindmesh.__file__).parent.parent / "examples/rows_to_sqlite.py"
RUNNING["example"] = subprocess.Popen(
    [sys.executable, example, ROOT / "rivers.db", "gauge/"],
    env=os.environ | {"BLINDMESH_DIR": str(ROOT / "ada")},
    stderr=subprocess.DEVNULL,
)


def stored():
    try:
        return [
            json.loads(it)
            for (it,) in sqlite3.connect(f"file:{ROOT}/rivers.db?mode=ro", uri=True).execute(
                "SELECT fields FROM rows ORDER BY offset"
            )
        ]
    except sqlite3.OperationalError:
        return []


assert within(40, lambda: len(stored()) == 2)
verdict(any(len(row) != 3 for row in stored()), f"the database has {stored()}")
