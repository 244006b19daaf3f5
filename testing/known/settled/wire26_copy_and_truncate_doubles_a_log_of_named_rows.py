"""A rotation by copy and truncation lists all of a log's rows twice, with no warning, if they begin with a word and the name is not *.log or *.csv.

So it is for `messages`, `sensor.out` or InfluxDB's lines, when a look comes between the copy and the truncation. The log counts as rows, since it
grew, and its copy as bytes, so the gateway never compares them.

It breaks Q224 and P58. Right: each row is listed once, or the read warns. With --control the log is called sensor.log.
"""

import collections
import shutil

from _gate import Station
from _mesh import FAULT, mesh, rows, verdict

name = "sensor.out" if FAULT else "sensor.log"
lines = [f"INFO {at} level={level}\n" for at, _, level, *_ in rows(0, 410)]
mesh()
gauge = Station().start()
for part in lines[:200], lines[200:400]:
    gauge.add(name, "".join(part))
    gauge.sync()
shutil.copy(gauge / name, gauge / f"{name}.1")
gauge.sync()
(gauge / name).write_text("".join(lines[400:]))
gauge.sync(4)
files, code, warnings = gauge.mirror()
twice = sum(
    count > 1 for count in collections.Counter(line for data in files.values() for line in data.splitlines()).values()
)
verdict(twice and not code and not warnings, f"{twice} rows are twice in {sorted(files)}; exit {code}, {warnings}")
