"""A follower of one name prints each row once, though its log is compressed and truncated each day. Another prints the rows of
a long compressed log that was saved before it was finished.
"""

# Play: 40 s, race

import collections
import gzip
import random

from _client import Follower
from _gate import Station
from _mesh import csv, mesh, start, verdict, within


def add(text):
    gauge.add("level.csv", text)
    written.extend(text.splitlines())


mesh()
start("ada")
gauge, written = Station().start(), []
of_log, of_long = Follower("gauge/level.csv", "--all"), Follower("gauge/long", "--all")
for day in range(3):
    for first in 0, 100:
        add(csv(day * 300 + first, 100))
        gauge.sync()
    (gauge / "level.csv.1.gz").write_bytes(gzip.compress((gauge / "level.csv").read_bytes()))
    gauge.sync()
    (gauge / "level.csv").write_bytes(b"")
    gauge.sync(2)
rows = [f"2027-01-01 00:00:00,{n},{random.randbytes(500).hex()}" for n in range(18_000)]
packed = gzip.compress("".join(f"{it}\n" for it in rows).encode(), 1)
for part in packed[:4_000_000], packed[4_000_000:]:
    gauge.add("long.csv.gz", part)
    gauge.sync(3)
add(csv(5000, 1))
gauge.sync()
within(120, lambda: len(of_long.lines) >= len(rows) and set(written) <= set(of_log.rows()))
printed = of_log.stop().rows() + of_long.stop().rows()
verdict(
    collections.Counter(printed) != collections.Counter(written + rows),
    f"{len(written + rows)} rows were printed as {len(printed)} lines; warnings {of_log.warnings + of_long.warnings}",
)
