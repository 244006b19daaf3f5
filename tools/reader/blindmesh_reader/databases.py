"""Whether one SQLite database has every row of another."""

import sqlite3
from collections import Counter
from contextlib import closing


def has_its_rows_in(older: bytes | None, newer: bytes | None) -> bool:
    ours = _rows(older)
    theirs = None if ours is None else _rows(newer)
    return ours is not None and theirs is not None and ours <= theirs


def _rows(file: bytes | None) -> Counter[object] | None:
    if not file or not file.startswith(b"SQLite format 3\0"):
        return None
    with closing(sqlite3.connect(":memory:")) as database:
        database.text_factory = bytes
        try:
            # One in memory cannot have a write-ahead log.
            database.deserialize(file[:18] + b"\1\1" + file[20:])
            tables = database.execute("select name from sqlite_master where type = 'table' and rootpage").fetchall()
            names = [name.decode().replace('"', '""') for (name,) in tables if not name.startswith(b"sqlite_")]
            return Counter((name, row) for name in names for row in database.execute(f'select * from "{name}"'))
        except (sqlite3.Error, UnicodeError):
            return None
