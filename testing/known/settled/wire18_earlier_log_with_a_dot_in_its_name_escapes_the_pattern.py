"""READING.md's pattern for a rotating log, `NAME*.csv*`, leaves out all its earlier rows in silence if NAME has a dot
in it.

The lasting name is made at the *first* dot: `PM2.5.csv` becomes `PM2~00c0ffee00c0ffee.5.csv`, and `St. Mary.csv`
becomes `St~00c0ffee00c0ffee. Mary.csv`.

It breaks READING.md ("read a log that rotates with a pattern, such as 'gauge-7/level*.csv*'"), and RECIPES.md's query.
Right: the pattern gives every row, or the read warns. With --control the name is PM2_5.csv.
"""

# Play: 10 s, race

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, mirrored_rows, verdict

stem = "PM2.5" if FAULT else "PM2_5"
mesh()
gauge = Station().start()
for first in 0, 300:
    (gauge / f"{stem}.csv").write_text(HEADER + csv(first, 300))
    gauge.sync(1.5)
rows, run = mirrored_rows(f"gauge/{stem}*.csv*")
missing = len(set((csv(0, 300) + csv(300, 300)).splitlines()) - set(rows))
verdict(
    missing and not run.returncode and not run.stderr,
    f"{missing} of 600 rows are left out; the station has {gauge.names()}; exit {run.returncode}, {run.stderr}",
)
