"""A day that is merged into a longer log stays listed beside it, in silence, under four common habits.

By default, the day's header is dropped with `tail -n +3`, and has a line that says when the file was begun.
With --bare, the header is dropped, and the longer log has none.
With --packed, it is the month's last day, so the longer log is compressed straight afterwards.
With --staged, the script first renames the day to today.tmp, and waits a few looks for the logger to begin a new file.

It breaks P58, Q224 and Q230. The causes are in frontends/src/watch/matching/merging.rs. `place_among` puts back only the
header that the longer log has, and not the day's own. `find_merges` searches only the files that are in the folder, so not
a remnant or one that has left, and only for two looks after the day went out of sight.
Right: each row once, or a warning. With --control both files have the same header.
"""

# Play: 15 s, steady, --packed

import gzip
import sys

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

IS_PACKED, IS_STAGED = "--packed" in sys.argv, "--staged" in sys.argv
if not FAULT or IS_PACKED or IS_STAGED:
    headers = HEADER, HEADER
elif "--bare" in sys.argv:
    headers = "", HEADER
else:
    headers = f"# begun 2026-05-01\n{HEADER}", f"# begun 2026-05-29\n{HEADER}"

mesh()
gauge = Station().start()
today, month = gauge / "today.csv", gauge / "month.csv"
gauge.add("month.csv", headers[0] + csv(0, 100))
gauge.add("today.csv", headers[1] + csv(200, 100))
gauge.sync()
gauge.add("month.csv", csv(100, 100))
gauge.add("today.csv", csv(300, 100))
gauge.sync()

if IS_STAGED:
    today = today.rename(gauge / "today.tmp")
    gauge.add("today.csv", HEADER + csv(400, 2))
    gauge.sync()
gauge.add("month.csv", csv(200, 100) + csv(300, 100))
today.unlink()
if IS_PACKED:
    gauge.add("month.csv.gz", gzip.compress(month.read_bytes()))
    month.unlink()
gauge.sync(2)
gauge.sync()

files, code, warnings = gauge.mirror()
rows = [row for data in files.values() for row in data.splitlines() if row.startswith(b"2026")]
twice = len(rows) - len(set(rows))
verdict(twice and not warnings, f"{twice} rows are twice in {sorted(files)}; exit {code}, warnings {warnings}")
