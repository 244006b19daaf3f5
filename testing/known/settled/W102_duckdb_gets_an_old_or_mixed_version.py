"""Through the Python package, a DuckDB query that names one CSV twice mixes two versions, and only warns. That breaks
P56 and P57.

Right: the latest version, and one version, or else `NotWhole`, as for a Parquet file beside an open result.
"""

# Play: 10 s, race, csv_named_twice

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


def csv_named_twice():
    mesh = Mesh()
    save = lambda n: mesh.gauge.may("put", "--wait", "--name", "level.csv", "-", data=b"level\n%d\n" % n)
    mesh.gauge.start().put("level.csv", b"level\n1000\n", "--wait")
    database, table = connect(filesystem(mesh.ada.start())), "from 'blindmesh://gauge/level.csv'"
    FAULT and background(lambda: [save(n) for n in range(1001, 9999) if mesh.gauge.p.poll() is None])
    for tries in range(1, 101):
        answer, told = ask(database, f"{table} union {table}")
        if answer and len(answer) > 1:
            return True, f"query {tries} gives {answer}, with {told} warnings"
    return False, "100 queries had one version each"


play(parquet_beside_an_open_result, csv_named_twice)
