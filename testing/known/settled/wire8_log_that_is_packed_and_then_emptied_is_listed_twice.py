"""A log that is compressed, and emptied or deleted a few seconds later, has all its rows listed twice for good, with a
warning.

A nightly script does `gzip -c level.csv > level.csv.1.gz`, tests or uploads the copy, and then empties the log. Any two
looks in between save the copy, and nothing compares it with the log afterwards. With `cp` in place of `gzip` (--plain),
the same pause is right.

It breaks P58. Right: each row is listed once. With --control there is no pause.
"""

# Play: 15 s, race

import collections
import gzip
import sys

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
for part in HEADER + csv(0, 150), csv(150, 150):
    gauge.add("level.csv", part)
    gauge.sync()
name, pack = ("level.csv.1", bytes) if "--plain" in sys.argv else ("level.csv.1.gz", gzip.compress)
(gauge / name).write_bytes(pack((gauge / "level.csv").read_bytes()))
if FAULT:
    gauge.sync(1.5)
(gauge / "level.csv").write_text(HEADER + csv(300, 10))
gauge.sync(4)
files, code, warnings = gauge.mirror()
lines = (
    line
    for name, data in files.items()
    for line in (gzip.decompress(data) if name.endswith(".gz") else data).splitlines()[1:]
)
twice = sum(count > 1 for count in collections.Counter(lines).values())
verdict(twice, f"{twice} rows are twice in {sorted(files)}; exit {code}, {warnings}")
