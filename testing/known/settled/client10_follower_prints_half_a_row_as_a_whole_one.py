"""After an outage `tail --follow` prints the second half of a row as a whole row, and never the true one.

A collector broke off in mid-row, and added the rest after `watch-finished-after`, so the row is in two saves. The radio
was down, and the backlog goes newest first. The follower cannot yet find the part before, and takes "34,9.0,12.6" for a
row, with `ended: true`. The first half comes later, as an unended row that says 12 for 1234. Nothing warns, and `get`
has the true row.

It breaks READING.md ("prints each row that arrives, even from a late backlog") and P30/B14: it prints a row that no
file has. Right: every ended row that it prints is a row of the file, and each of those is printed. With --control the
radio stays up.
"""

# Play: 55 s, race

import os
import time

from _client import Follower, log, put
from _mesh import FAULT, LOGGER, bm, csv, mesh, radio, settle, start, verdict, within

mesh()
proxy, link = radio(200, 200_000)
start("gauge", "--watch", LOGGER, "--watch-interval", "100ms", "--watch-finished-after", "2s", "--proxy", proxy)
log("level.csv", csv(0, 2))
settle()
follower = Follower("*/*.csv", "--all")
within(20, follower.rows)
if FAULT:
    link("down")
log("level.csv", "2026-05-28 20:36:40,2,12")
time.sleep(5)
if not FAULT:
    settle()
for number in range(30):
    put(f"{number}.jpg", os.urandom(20_000), wait=False)
log("level.csv", "34,9.0,12.6\n" + csv(3, 2))
time.sleep(1.5)
link("up")
settle()
true = bm("ada", "get", "gauge/level.csv").stdout.decode().splitlines()
assert true == (LOGGER / "level.csv").read_text().splitlines()
within(15, lambda: set(true) <= set(follower.rows()))
printed = follower.stop().rows()
false, missing = [row for row in printed if row not in true], [row for row in true if row not in printed]
verdict(false or missing, f"false rows {false}, never printed {missing}, warnings {follower.warnings}")
