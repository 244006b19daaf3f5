"""A follower prints all of a file's rows again with each new version, under a new file id, so no database can tell.

A logger uploads its growing day's file after each reading (`put`, or S3), or keeps a rolling window in a watched
folder. `ls` and `get` have each row once. The follower prints them once for each version, and since `file` differs,
rows_to_sqlite.py's key stores every one of them: a sum of the rain grows with the square of the day.

It breaks P58 (a watched file's row is never repeated), and READING.md and KNOWN-LIMITS.md, by which a row comes twice
only after a crash or a new card. Right: each row once, or under one file id, or a warning. With --control the rows are
appended.
"""

# Play: 15 s, race

import os

from _client import QUICK, Follower, log, put
from _mesh import FAULT, LOGGER, csv, mesh, settle, start, verdict, within

mesh()
start("gauge", *QUICK)
rows = csv(0, 105).splitlines(keepends=True)
log("window.csv", "".join(rows[:100]))
put("day.csv", "".join(rows[:100]).encode())
settle()
follower = Follower("gauge/", "--all")
for last in range(101, 106):
    if FAULT:
        log("window.csv.tmp", "".join(rows[last - 100 : last]))
        os.rename(LOGGER / "window.csv.tmp", LOGGER / "window.csv")
        put("day.csv", "".join(rows[:last]).encode())
    else:
        log("window.csv", rows[last - 1])
    settle()
within(10, lambda: rows[-1].strip() in follower.rows())
follower.stop()
counts = {}
for name in ("gauge/window.csv", "gauge/day.csv"):
    lines = [line for line in follower.lines if line["name"] == name]
    counts[name] = (
        len({line["row"] for line in lines}),
        len({(line["file"], line["offset"], line["row"]) for line in lines}),
    )
is_wrong = any(distinct != stored for distinct, stored in counts.values()) and not follower.warnings
verdict(
    is_wrong, f"(rows, rows that a database keyed by file and offset keeps): {counts}; warnings {follower.warnings}"
)
