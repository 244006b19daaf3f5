"""A follower that is stopped at rest and started again prints all of a moved file a second time.

A log was moved into the followed folder, and its rows were printed. After a restart of the follower, the next row of
that file, or its next rename, brings all its earlier rows again. No card was wiped, and nothing crashed.

It breaks READING.md ("the same command goes on where it stopped") and P58 (a row is never repeated). Right: only the
new row. With --control the follower is not restarted.
"""

# Play: 15 s, race

import collections
import os
import signal

from _client import QUICK, Follower, log
from _mesh import FAULT, LOGGER, csv, mesh, settle, start, verdict, within

mesh()
start("gauge", *QUICK)
log("data/other.csv", csv(900, 1))
settle()
followers = [Follower("gauge/data/")]
within(20, followers[0].rows)
for first in (0, 50):
    log("new/level.csv", csv(first, 50))
    settle()
os.rename(LOGGER / "new/level.csv", LOGGER / "data/level.csv")
settle()
assert within(20, lambda: len(followers[0].rows()) == 101)
if FAULT:
    # Its bookmarks are saved four times a second.
    followers[0].stop(signal.SIGTERM, after=3)
    followers.append(Follower("gauge/data/"))
log("data/level.csv", csv(100, 1))
settle()
within(20, lambda: csv(100, 1).strip() in followers[-1].rows())
followers[-1].stop()
times = collections.Counter(row for follower in followers for row in follower.rows())
twice = sum(count > 1 for count in times.values())
verdict(twice or len(times) != 102, f"{len(times)} of 102 rows were printed, {twice} of them twice")
