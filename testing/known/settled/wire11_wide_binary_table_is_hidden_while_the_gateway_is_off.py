"""A binary log that was seen to grow leaves the listing in silence, if it is begun again while the gateway is off and
has a long header.

A Campbell TOB1 table of 200 columns has over 4 kB of header. The new table has the same header, and has outgrown the
old one when the gateway returns. They share no record, and the old one becomes a version. With --short, 20 columns do
it, since the old table was under twice its header.

It breaks "hidden only if it is the start of the newer" and P60. Right: both stay listed. With --control the header is
short.
"""

# Play: 10 s, race

import random
import struct
import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict

short = "--short" in sys.argv
columns, count = (200 if FAULT and not short else 20), (4 if short and FAULT else 100)
lines = [["TOB1", "gauge", "CR1000", "1234", "Std.32", "CPU:river.CR1", "5678", "Profile"]]
lines += [
    [first] + [it.format(n) for n in range(columns)]
    for first, it in [("SECONDS", "Velocity({})"), ("SECONDS", "m/s"), ("", "Avg"), ("ULONG", "IEEE4")]
]
header = "".join(",".join(f'"{it}"' for it in line) + "\r\n" for line in lines).encode()
records = [
    struct.pack(f"<I{columns}f", 1_100_000_000 + 900 * n, *(random.random() for _ in range(columns)))
    for n in range(3 * count)
]
mesh()
gauge = Station().start()
for part in header + b"".join(records[: count // 2]), b"".join(records[count // 2 : count]):
    gauge.add("profile.dat", part)
    gauge.sync(1.5)
gauge.stop()
(gauge / "profile.dat").unlink()
gauge.add("profile.dat", header + b"".join(records[count:]))
gauge.start().sync(2)
files, code, warnings = gauge.mirror()
missing = sum(not any(it in data for data in files.values()) for it in records)
verdict(
    missing and not code and not warnings,
    f"{missing} confirmed records are in none of {sorted(files)}; header {len(header)} bytes; exit {code}, {warnings}",
)
