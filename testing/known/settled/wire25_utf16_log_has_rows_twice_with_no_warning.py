"""A UTF-16 log, as Windows writes them, has rows listed twice with no warning where a UTF-8 one is right.

today.txt is appended to year.txt and deleted, and both stay listed.

It breaks Q224 and Q230. Right: each row is listed once, or the read warns. With --control the files are UTF-8.
"""

import collections

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

coding = "utf-16-le" if FAULT else "utf-8"
encode = lambda text: text.replace("\n", "\r\n").encode(coding)
header = "\ufeff" + HEADER
mesh()
gauge = Station().start()
gauge.add("year.txt", encode(header + csv(0, 100)))
for part in header + csv(100, 200), csv(300, 20):
    gauge.add("today.txt", encode(part))
    gauge.sync()
gauge.add("year.txt", encode(csv(100, 200) + csv(300, 20)))
(gauge / "today.txt").unlink()
gauge.sync(4)
files, code, warnings = gauge.mirror()
twice = sum(
    count > 1
    for count in collections.Counter(
        line for data in files.values() for line in data.decode(coding).splitlines()[1:]
    ).values()
)
verdict(twice and not code and not warnings, f"{twice} rows are twice in {sorted(files)}; exit {code}, {warnings}")
