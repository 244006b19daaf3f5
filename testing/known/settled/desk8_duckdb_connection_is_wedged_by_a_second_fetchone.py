"""`rel = con.sql(Q); rel.fetchone()`, run again after its Parquet file is saved again, raises, and so does every later
query.

The first relation is gone by then, so there is no result for the user to close. 3246982c gave the new version, with
a warning. With --control the file is not saved again. It needs the checkout's python/ folder on PYTHONPATH.
"""

# Play: 20 s, race

import os

import duckdb
import pandas
from _client import put
from _mesh import FAULT, PROGRAM, ROOT, mesh, start, verdict

import blindmesh

(ROOT / "bin").mkdir()
(ROOT / "bin/blindmesh").symlink_to(os.path.abspath(PROGRAM))
os.environ["PATH"] = f"{ROOT / 'bin'}{os.pathsep}{os.environ['PATH']}"
mesh()
start("ada")
database = duckdb.connect(config={"autoinstall_known_extensions": False})
database.register_filesystem(blindmesh.FileSystem(dir=str(ROOT / "ada")))
answers, right = [], [1, 2, 2, 2] if FAULT else [1] * 4
for turn, value in enumerate(right):
    if value not in right[:turn]:
        put("t.parquet", pandas.DataFrame({"a": [value] * 300_000}).to_parquet())
    try:
        relation = database.sql("select a from 'blindmesh://gauge/t.parquet'")
        answers.append(relation.fetchone()[0])
    except duckdb.Error as error:
        answers.append(str(error)[:100])
verdict(answers != right, f"the four queries gave {answers}")
