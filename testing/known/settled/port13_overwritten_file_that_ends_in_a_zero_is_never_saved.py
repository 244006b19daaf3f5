"""A file that is overwritten in place is never saved, with no alert, if it looks like text and its last byte is zero.

A logger in C writes its latest reading to latest.txt with `fwrite(line, sizeof line, ...)`, so zeros follow the text. It does so
more often than `watch-finished-after`. Many looks find each version closed and unchanged, and none is ever saved. `sync` exits 0,
and speaks of an unended last row. With --picture, each latest.pgm that ends in a black pixel is lost so, but for its header.

It breaks Q208 (saved once two looks find it unchanged, or after `watch-finished-after` if it never rests) and P64.
The cause is in frontends/src/watch/tracker/cutting.rs. `is_written_whole` and `ends_open` take an overwritten tail for proof only
if `used == len`, and each overwrite begins the wait of `has_no_more_to_come` again.
Right: each version is saved, or at least one in each `watch-finished-after`. With --control the line is padded with spaces.
"""

# Play: 25 s, race

import random
import sys

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

IS_A_PICTURE = FAULT and "--picture" in sys.argv
NAME = "latest.pgm" if IS_A_PICTURE else "latest.txt"


def version(number):
    if IS_A_PICTURE:
        return b"P5\n160 120\n255\n" + bytes(random.Random(number).choices(range(60, 200), k=160 * 119)) + bytes(160)
    return csv(number, 1).strip().encode().ljust(64, b"\0" if FAULT else b" ")


mesh()
gauge, read = Station("gauge", "--watch-finished-after", "6s").start(), 0
for number in range(10):
    (gauge / NAME).write_bytes(version(number))
    synced = gauge.sync(2)
    read += gauge.get(NAME)[0] == version(number)
alerts = gauge.alerts()
verdict(
    not read and not alerts,
    f"{read} of 10 were saved; every version: {gauge.names('--versions')}; alerts: {alerts}; sync said {synced.stderr}",
)
