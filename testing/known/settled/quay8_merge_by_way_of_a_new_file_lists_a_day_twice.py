"""A day that is merged with `cat year.csv today.csv > year.new; mv year.new year.csv; rm today.csv` stays listed, in silence.

It takes only one look between the `cat` and the `mv`. The year's earlier rows are then listed once, but the day's twice.

It breaks P58, Q224 and Q230. The cause is `find_merges` and `added_to` in frontends/src/watch/matching/merging.rs. They search
only a file's unsaved bytes and its `long_parts`, which `Found` keeps by name. So year.new's are lost when it is renamed, in
the very look that finds the day gone. Right: each row once, or a warning. With --control no look comes between.
"""

# Play: 15 s, steady

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
today, year, new = gauge / "today.csv", gauge / "year.csv", gauge / "year.new"
for half in range(2):
    gauge.add("year.csv", HEADER * (not half) + csv(100 * half, 100))
    gauge.add("today.csv", HEADER * (not half) + csv(200 + 100 * half, 100))
    gauge.sync()
new.write_bytes(year.read_bytes() + today.read_bytes())
if FAULT:
    gauge.sync()
new.rename(year)
today.unlink()
gauge.sync(2)
gauge.sync()

files, code, warnings = gauge.mirror()
rows = [row for data in files.values() for row in data.splitlines() if row.startswith(b"2026")]
twice = len(rows) - len(set(rows))
verdict(twice and not warnings, f"{twice} rows are twice in {sorted(files)}; exit {code}, warnings {warnings}")
