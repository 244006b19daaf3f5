"""DuckDB caches what it reads through a registered file system for as long as `modified()` stays the same. That is the
logger's time, which two versions can share: a clock that stands still, or a corrected file that kept its date. The
second query then gives the old version's rows, with no warning. That breaks "each answer is whole, or raises", on the
route that PYTHON.md recommends.

Right: the new rows. The control has another time.
"""

import blindmesh
import duckdb
import pandas

from ..mesh import Mesh, put_many
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    admin, (gauge,), db = mesh.admin, mesh.usual(), duckdb.connect()
    db.register_filesystem(blindmesh.FileSystem(dir=admin.dir))
    answers = []
    for version in 1, 2:
        rows = pandas.DataFrame({"level": [version] * 100})
        put_many(
            gauge,
            [("level.parquet", rows.to_parquet()), ("level.csv", rows.to_csv().encode())],
            "--wait",
            mtime=1_790_000_000 + version * (not FAULT),
        )
        answers.append(
            [
                db.sql(f"select max(level) from read_{kind}('blindmesh://gauge/level.{kind}')").fetchone()[0]
                for kind in ("parquet", "csv")
            ]
        )
    verdict(
        answers == [[1, 1], [2, 2]],
        f"the Parquet and the CSV read as {answers[0]}, and after the new version as {answers[1]}",
    )
