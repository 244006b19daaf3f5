"""Through the Python package, a DuckDB query with `union_by_name` mixes two versions of a CSV file, with no warning.

DuckDB opens each file for its header and types, closes it, and opens it again for its rows. The package ties openings
together only while one is open. So if the file changes in between, the new rows are read under the old header. With a
new order of columns, the battery's volts are given as the rain. With --grows the file only gains a row: 0.4 mm is then
read as 0, since the old version had only whole numbers. Neither answer is that of any version.

It breaks PYTHON.md ("A query in DuckDB ... reads one version of each file"; the query names the file once), P56 and
P57. Right: the answer of one version, or an error, or a `Doubt`. With --control the file changes just before the query.
It needs the checkout's python/ folder on PYTHONPATH.
"""

# Play: 15 s, race

import os
import sys
import warnings

import duckdb
from _client import QUICK, log, put
from _mesh import FAULT, PROGRAM, ROOT, mesh, settle, start, verdict

import blindmesh

(ROOT / "bin").mkdir()
(ROOT / "bin/blindmesh").symlink_to(os.path.abspath(PROGRAM))
os.environ["PATH"] = f"{ROOT / 'bin'}{os.pathsep}{os.environ['PATH']}"
GROWS = "--grows" in sys.argv
mesh()
start("gauge", *QUICK)
start("ada")
put("a.csv", b"rain,volts\n0,12.5\n")
log("b.csv", "rain,volts\n0,12.6\n0,12.6\n") if GROWS else put("b.csv", b"rain,volts\n0.2,12.6\n")
settle()
right = [0.0, 0.4] if GROWS else [0.2, 0.4]


def change():
    log("b.csv", "0.4,12.6\n") if GROWS else put("b.csv", b"volts,rain\n12.6,0.4\n")
    settle()


pending = [change]


def pause(rain: float) -> float:
    """Stands for a query that takes a while over its first file."""
    while pending:
        pending.pop()()
    return rain


if not FAULT:
    pause(0.0)
database = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
database.register_filesystem(blindmesh.FileSystem(dir=str(ROOT / "ada")))
database.create_function("pause", pause, side_effects=True)
with warnings.catch_warnings(record=True) as said:
    warnings.simplefilter("always")
    try:
        query = "select sum(pause(rain)), count(*) from read_csv('blindmesh://gauge/*.csv', union_by_name = true)"
        answer = database.execute(query).fetchall()[0]
    except duckdb.Error as error:
        verdict(False, f"it fails: {error}")
versions = list(zip(right, [3, 4] if GROWS else [2, 2]))
doubts = [str(it.message) for it in said if it.category is blindmesh.Doubt]
verdict(
    answer not in versions and not doubts,
    f"(rain, rows) is {answer}; the two versions give {versions}; warnings {doubts}",
)
