"""A daily table that runs from 00:00 to 24:00 leaves the listing, with no warning, when the next day's takes its name.

Many exports include both ends, so the first row of one day is the last of the day before. That one shared row of 289
makes the gateway take the new file for a rolling window. Every day but the last is then in no file that `ls` or `get
-r` gives. With --grown the old file was even seen to grow, and the logger begins the new one by repeating its last
reading.

It breaks P60. Right: every row stays listed, or the read warns. With --control the days share no row.
"""

# Play: 15 s, race

import sys

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
rows = csv(0, 3 * 288 + FAULT).splitlines(keepends=True)
for day in range(3):
    table = rows[day * 288 : (day + 1) * 288 + FAULT]
    first = 250 if "--grown" in sys.argv else len(table)
    (gauge / "export.csv").write_text(HEADER + "".join(table[:first]))
    gauge.sync(1.5)
    gauge.add("export.csv", "".join(table[first:]))
    gauge.sync()
files, code, warnings = gauge.mirror()
listed = {line for data in files.values() for line in data.decode().splitlines(keepends=True)}
missing = len(set(rows) - listed)
verdict(
    missing and not code and not warnings,
    f"{missing} of {len(rows)} rows are in none of {sorted(files)}; exit {code}, {warnings}",
)
