"""Through the Python package, a DuckDB query that names one CSV twice mixed two versions, and only warned, if the file was
saved again between its two openings.

Right: one version, or else `NotWhole`. With --control, the file is not saved again.
"""

# Play: 10 s, steady

import duckdb
from _known import *

mesh = Mesh()
save = lambda level: mesh.gauge.put("level.csv", b"level\n%d\n" % level, "--wait")
save(1)
files, openings = filesystem(mesh.ada.start()), []


def save_and_open(*arguments, really_open=files.open):
    openings.append(FAULT and len(openings) == 1 and save(2))
    return really_open(*arguments)


files.open = save_and_open
database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
database.register_filesystem(files)
table = "from 'blindmesh://gauge/level.csv'"
try:
    answer = database.execute(f"{table} union {table}").fetchall()
except duckdb.Error as error:
    assert "NotWhole" in repr(error), error
    answer = []
verdict(len(answer) > 1, f"the query gives {answer}")
