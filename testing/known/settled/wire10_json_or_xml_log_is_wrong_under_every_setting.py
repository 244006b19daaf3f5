"""A GPX track grows before its closing line, and is then begun again. With --declared its name is declared a log.

Right: each point is listed once. With --control it has no closing line.
"""

# Play: 15 s, race

import collections
import json
import sys

from _gate import Station
from _mesh import FAULT, bm, mesh, rows, verdict

foot = b"</gpx>\n" if FAULT else b""
mesh()
gauge = Station("gauge", *["--watch-logs", "*.gpx"] * ("--declared" in sys.argv)).start()
points = [f"<trkpt><time>{at}</time><ele>{level}</ele></trkpt>\n".encode() for at, _, level, *_ in rows(0, 600)]
for first in range(0, 600, 100):
    more = b"".join(points[first : first + 100]) + foot
    if first % 300 == 0:
        (gauge / "track.gpx").write_bytes(b'<?xml version="1.0"?>\n<gpx>\n' + more)
    else:
        with open(gauge / "track.gpx", "r+b", 0) as file:
            file.seek(-len(foot), 2)
            file.write(more)
    gauge.sync(1.5)
files, code, warnings = gauge.mirror()
tally = collections.Counter(line for data in files.values() for line in data.splitlines(keepends=True))
missing, twice = sum(tally[it] == 0 for it in points), sum(tally[it] > 1 for it in points)
listed = bm("ada", "ls", "--versions", "--json", "gauge/").stdout.splitlines()
versions = b"".join(bm("ada", "get", it["id"]).stdout for it in map(json.loads, listed))
verdict(
    any(it not in versions for it in points) or missing or twice,
    f"of 600 rows, {missing} are missing and {twice} repeated, in {len(files)} files; exit {code}, {len(warnings)} warnings",
)
