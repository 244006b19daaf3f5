"""When over 64 files are rotated together, `tail --follow` loses the late rows of the first ones, for good and in
silence.

Eighty sensors' logs are rotated while the link is down. One has 20,000 unsent rows, which are bulky and so arrive
after all the moves. With --open there is no outage: each logger writes one more row through the file that it still
has open. With --control there are eight logs.
"""

# Play: 20 s, race

import os
import sys

from _client import QUICK, Follower, log, put
from _mesh import FAULT, LOGGER, bm, csv, mesh, mirrored_rows, settle, start, stop, verdict, within

LOGS, written = [f"s{n:02}.csv" for n in range(80 if FAULT else 8)], []


def add(name, count):
    text = csv(len(written), count)
    log(name, text)
    written.extend(text.splitlines())


archives = mesh()
start("ada")
start("gauge", *QUICK)
for name in LOGS:
    add(name, 3)
settle()
follower = Follower("*/*.csv", "--all")
assert within(30, lambda: len(follower.rows()) == len(written))
if "--open" in sys.argv:
    for name in LOGS:
        os.rename(LOGGER / name, LOGGER / f"{name}.1")
    settle()
    for name in LOGS:
        add(f"{name}.1", 1)
else:
    for node in ["gauge", *archives]:
        stop(node)
    for name in LOGS:
        add(name, 20_000 if name == LOGS[0] else 2)
        os.rename(LOGGER / name, LOGGER / f"{name}.1")
        add(name, 3)
    start("gauge", *QUICK)
    bm("gauge", "sync", "--timeout", "4s", check=False)
    for node in archives:
        start(node)
settle()
assert set(written) <= set(mirrored_rows("gauge/")[0])
put("end.csv", b"end\n")
assert within(40, lambda: "end" in follower.rows())
within(15, lambda: set(written) <= set(follower.rows()))
missing = set(written) - set(follower.stop().rows()) - set(Follower("*/*.csv", "--all").stop(after=3).rows())
verdict(
    missing,
    f"the follower lacks {len(missing)} of {len(written)} rows that `get -r` has; warnings: {follower.warnings}",
)
