#!/usr/bin/env python3
"""Keeps a SQLite database current with every row of some stations' files, for a dashboard to query.

    rows_to_sqlite.py rivers.db 'gauge-*/**/*.csv'
    sqlite3 rivers.db "SELECT station, max(fields ->> 0), fields ->> 1 FROM rows GROUP BY station"

The bookmarks are stored in the same transactions as the rows. So however it ends, it goes on from where the database
is, and misses no row. Set BLINDMESH to the program, if that is not on the path.
"""

import csv
import json
import os
import sqlite3
import subprocess
import sys
from collections.abc import Iterable

SCHEMA = """
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS rows (
        station TEXT, name TEXT, file TEXT, offset INTEGER, fields TEXT, ended, PRIMARY KEY (file, offset, fields)
    );
    CREATE TABLE IF NOT EXISTS bookmarks (station TEXT PRIMARY KEY, line TEXT);
"""


def store(lines: Iterable[str], database: sqlite3.Connection) -> None:
    for line in lines:
        news = json.loads(line)
        if "bookmark" in news:
            database.execute("REPLACE INTO bookmarks VALUES (?, ?)", (news["station"], line))
            database.commit()
            continue
        # A row may come twice, as when its gateway has crashed, and then it has the same file and offset.
        # A card that is put back may give those to another row, so the fields are part of the key.
        fields = json.dumps(next(csv.reader([news["row"]]), []))
        row = (news["name"].split("/")[0], news["name"], news["file"], news["offset"], fields, news["ended"])
        database.execute("DELETE FROM rows WHERE file = ? AND offset = ? AND NOT ended", (news["file"], news["offset"]))
        database.execute("REPLACE INTO rows VALUES (?, ?, ?, ?, ?, ?)", row)


def follow(path: str, pattern: str) -> int:
    database = sqlite3.connect(path)
    database.executescript(SCHEMA)
    program = os.environ.get("BLINDMESH", "blindmesh")
    command = [program, "tail", "--follow", "--all", "--json", "--bookmarks", "-", "--", pattern]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as tail:
        assert tail.stdin
        assert tail.stdout
        tail.stdin.writelines(line for (line,) in database.execute("SELECT line FROM bookmarks"))
        tail.stdin.close()
        store(tail.stdout, database)
    return tail.returncode


if __name__ == "__main__":
    match sys.argv:
        case [_, path, pattern]:
            sys.exit(follow(path, pattern))
        case _:
            sys.exit(__doc__)
