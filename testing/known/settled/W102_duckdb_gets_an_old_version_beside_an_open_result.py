"""Through the Python package, a DuckDB query of a Parquet file got the older version that another result had open.

Right: the latest version, or else `NotWhole`.
"""

# Play: 10 s, race

import io
import warnings

import duckdb
import pyarrow
import pyarrow.parquet
from _known import *


def connect(files):
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    database.register_filesystem(files)
    return database


def ask(database, query):
    with warnings.catch_warnings(record=True) as told:
        warnings.simplefilter("always")
        try:
            return database.execute(query).fetchall(), len(told)
        except Exception as error:
            assert "NotWhole" in repr(error), error
            return None, 0


def parquet_beside_an_open_result():
    def save(level):
        pyarrow.parquet.write_table(
            pyarrow.table({"level": [level] * 2_000_000}), out := io.BytesIO(), row_group_size=50_000
        )
        mesh.gauge.put("level.parquet", out.getvalue(), "--wait")

    mesh = Mesh()
    save(1)
    files, table = filesystem(mesh.ada.start()), "'blindmesh://gauge/level.parquet'"
    result = connect(files).execute(f"from {table}")
    result.fetchone() if FAULT else result.fetchall()
    save(2)
    answer, told = ask(connect(files), f"select max(level) from {table}")
    return answer == [
        (1,)
    ], f"after version 2 was confirmed, a query on another connection gives {answer}, with {told} warnings"


play(parquet_beside_an_open_result)
