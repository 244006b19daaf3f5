"""A watched DuckDB database of 8 rows has 13 in the folder that `get -r` makes, since a log that was long deleted is
laid beside it.

DuckDB deletes `NAME.wal` once its rows are in the database. A deleted file stays listed, so `get -r` writes it next to
every later version, and DuckDB plays it again. The logger has stopped, `sync` has succeeded, and nothing warns. That
breaks "a station's files together have each row once". Right: a database's log ends with its deletion, or something
warns. In the control no look finds the database open. It needs duckdb.
"""

# Play: 15 s, race

import duckdb
from _user import *

mesh()
path = str(LOGGER / "river.duckdb")
logger = duckdb.connect(path)
logger.execute("create table readings(number int); checkpoint; insert into readings select * from range(5)")
if not FAULT:
    logger.close()
start("gauge", "--watch", LOGGER, "--watch-interval", "10m")
settle(2)
settle(2)
logger.close()
for number in range(5, 8):
    with duckdb.connect(path) as logger:
        logger.execute("insert into readings values(?)", [number])
settle(2)
settle(2)
read = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "copy", check=not FAULT)
if FAULT and (read.stderr or alerts("gauge")):
    verdict(False, "the read warned, or the gateway has an alert")
need((ROOT / "copy/gauge/river.duckdb").read_bytes() == Path(path).read_bytes(), "the database itself differs")
found = [
    row[0]
    for row in duckdb.connect(str(ROOT / "copy/gauge/river.duckdb"), read_only=True).execute("from readings").fetchall()
]
verdict(
    sorted(found) != list(range(8)),
    f"get -r exits {read.returncode} with {names('gauge/')} and no warning; the rows are {found}",
)
