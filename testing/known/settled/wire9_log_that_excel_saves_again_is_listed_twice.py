"""A log that is opened and saved in a spreadsheet has all its rows listed twice for good, with a warning.

Excel writes a new file with a name like A1B20000, renames the original to a .tmp, renames the new one into its place,
and deletes the .tmp. Here only the line endings change. If a look sees the new file under its first name, the old one
is set aside as a log of its own.

It breaks P58. Right: each row is listed once. With --control no look sees the first name.
"""

# Play: 15 s, race

import collections
import os

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
for part in HEADER + csv(0, 150), csv(150, 150):
    gauge.add("level.csv", part)
    gauge.sync()
log, draft = gauge / "level.csv", gauge / ("A1B20000" if FAULT else ".A1B20000")
draft.write_bytes(log.read_bytes().replace(b"\n", b"\r\n"))
gauge.sync()
os.rename(log, gauge / "5C3E1F00.tmp")
os.rename(draft, log)
os.unlink(gauge / "5C3E1F00.tmp")
gauge.sync(4)
files, code, warnings = gauge.mirror()
twice = sum(
    count > 1
    for count in collections.Counter(line for data in files.values() for line in data.splitlines()[1:]).values()
)
verdict(twice, f"{twice} rows are twice in {sorted(files)}; exit {code}, {warnings}")
