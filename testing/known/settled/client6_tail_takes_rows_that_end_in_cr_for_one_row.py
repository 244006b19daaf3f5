"""For a logger that ends its rows with a carriage return, `tail` has no rows.

The gateway takes CR for the end of a row, and saves each such row as it ends. `tail` cuts only at LF. So `tail -n 1`
gives the whole file as one row, and `--follow` prints the whole file again, as one unended row, for each new one.
Nothing warns. rows_to_sqlite.py then holds only the very first row. Past 128 KiB the file is called no text, and
nothing more is printed.

It breaks READING.md ("prints each row that arrives") and P58 (a row is never repeated). Right: each row once, or a
warning that the file is left out. With --control the rows end in CR LF.
"""

# Play: 10 s, race

import json

from _client import QUICK, Follower, log
from _mesh import FAULT, bm, csv, mesh, settle, start, verdict, within

ENDING = "\r" if FAULT else "\r\n"
mesh()
start("gauge", *QUICK)
rows = csv(0, 8).splitlines()
log("level.csv", "".join(row + ENDING for row in rows[:4]))
settle()
follower = Follower("gauge/", "--all")
for row in rows[4:]:
    log("level.csv", row + ENDING)
    settle(0.5)
within(10, lambda: any(rows[-1] in line["row"] for line in follower.lines))
follower.stop()
last = bm("ada", "tail", "-n", "1", "--json", "gauge/level.csv")
last_rows = [json.loads(line)["row"].rstrip("\r") for line in last.stdout.splitlines()]
printed = sum(row in line["row"] for line in follower.lines for row in rows)
is_wrong = (printed != len(rows) and not follower.warnings) or (last_rows != rows[-1:] and not last.stderr)
verdict(
    is_wrong,
    f"8 rows were printed {printed} times in all, {len(follower.rows())} as ended rows; -n 1 gave {sum(row in ''.join(last_rows) for row in rows)} rows",
)
