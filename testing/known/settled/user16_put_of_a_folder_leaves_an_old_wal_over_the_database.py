"""After two `put`s of a folder with an SQLite database, `get -r` gives a database that has 20 of its 520 rows, and
passes its check.

The first `put` finds the logger running, and saves the `-wal` file as a name of its own. At the second, the logger has
closed the database, which is whole. The old `-wal` stays listed for ever, `get -r` lays it beside every later version,
and SQLite obeys it. Nothing warns. The watcher provides for this, and `put` does not. That breaks P31 in effect. Right:
`put` saves a snapshot without side files, or it or the read warns. In the control, the database is closed both times.
"""

# Play: 5 s, steady

import sqlite3

from _user import *


def log(first, count):
    database = sqlite3.connect(LOGGER / "river.db", isolation_level=None)
    database.executescript(
        "pragma journal_mode=wal; pragma synchronous=off; create table if not exists readings(a, b, c, d, e)"
    )
    database.executemany("insert into readings values(?, ?, ?, ?, ?)", rows(first, count))
    return database


mesh()
start("gauge")
logger = log(0, 20)
if not FAULT:
    logger.close()
first = bm("gauge", "put", "--wait", LOGGER, check=not FAULT)
logger.close()
log(20, 500).close()
second = bm("gauge", "put", "--wait", LOGGER)
read = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "copy", check=not FAULT)
if FAULT and (first.stderr or second.stderr or read.stderr):
    verdict(False, "a command warned or refused")
copy = sqlite3.connect(ROOT / "copy/gauge/logger/river.db")
(count,), (check,) = (copy.execute(it).fetchone() for it in ("select count(*) from readings", "pragma integrity_check"))
verdict(
    count != 520,
    f"get -r exits {read.returncode} with no warning; the copy has {count} of 520 rows, and its integrity_check says {check}",
)
