"""Every dry day of a log that grew and was replicated leaves the listing in silence, if the folder has one old file
with the same bytes.

A rain gauge's rows have only the time of day, and it empties today.csv each midnight. The folder also has
old/may-01.csv, a dry day from before the gateway came. At each midnight the gateway says that the day was merged
into that file, and readers take it for proof. `get -r` exits 0 with no warning and none of the four days. 3246982c
lists them all. With --declared the name is in `watch-logs`. With --yesterday there is no old file: the logger runs
`cp today.csv yesterday.csv`, and a look falls before it empties the log.

It breaks P33, P60 and WATCHING.md ("A file that grew always stays listed"). Right: each day, or a warning. --control
has no such file.
"""

# Play: 20 s, race

import shutil
import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict


def dry(hours):
    return "".join(f"{hour:02}:{minute:02}:00,0.0\n" for hour in hours for minute in range(0, 60, 5))


COPIES = FAULT and "--yesterday" in sys.argv
HAS_AN_OLD_DAY = FAULT and not COPIES
mesh()
gauge = Station("gauge", *["--watch-logs", "*.csv"] * ("--declared" in sys.argv))
if HAS_AN_OLD_DAY:
    gauge.add("old/may-01.csv", dry(range(24)))
gauge.start().sync()
for day in range(4):
    for hours in (range(12), range(12, 24)):
        gauge.add("today.csv", dry(hours))
        gauge.sync(0.5)
    if COPIES:
        shutil.copy(gauge / "today.csv", gauge / "yesterday.csv")
        gauge.sync()
    (gauge / "today.csv").write_text("")
    gauge.sync()
files, code, warnings = gauge.mirror()
rows, written = sum(len(data.splitlines()) for data in files.values()), (4 + HAS_AN_OLD_DAY) * 288
verdict(
    rows < written and not warnings,
    f"{rows} of {written} rows, in {sorted(files)}; exit {code}, {len(warnings)} warnings",
)
