"""A log that is put aside and then compressed is listed twice, with a warning, if the logger begins its next file in between.

A script renames level.csv to level.tmp. The logger writes its next row a few looks later, and seconds after that the script
leaves 2026-05-28.csv.gz. With --copy it copies the file instead.

It breaks P58, Q224 and Q229. The cause is `Cursor::was_put_aside`: the copy could be another gauge's equal table.
Right: each row once. With --control the new log begins at once.
"""

# Play: 15 s, steady

import gzip
import sys

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
for part in HEADER + csv(0, 100), csv(100, 100):
    gauge.add("level.csv", part)
    gauge.sync()
staged = (gauge / "level.csv").rename(gauge / "level.tmp")
if FAULT:
    gauge.sync(2)
gauge.add("level.csv", HEADER + csv(200, 3))
gauge.sync(2)
if "--copy" in sys.argv:
    gauge.add("2026-05-28.csv", staged.read_bytes())
else:
    gauge.add("2026-05-28.csv.gz", gzip.compress(staged.read_bytes()))
staged.unlink()
gauge.sync(2)

files, code, warnings = gauge.mirror()
texts = [gzip.decompress(data) if name.endswith(".gz") else data for name, data in files.items()]
rows = [row for text in texts for row in text.splitlines() if row.startswith(b"2026")]
twice = len(rows) - len(set(rows))
verdict(twice, f"{twice} rows are twice in {sorted(files)}; exit {code}, warnings {warnings}")
