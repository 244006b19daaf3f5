"""A file that is renamed into the pattern during an outage is never printed by a running follower.

The logger fills new/day.csv, and then moves it to done/. The radio is down, and the backlog goes newest first, so the
move arrives before the rows. The follower says once that the earlier rows "were not found", and moves on. When they
arrive, seconds later, they have the old name, and are passed over. No restart brings them, so a database that is fed
from it lacks the file.

It breaks READING.md ("prints each row that arrives, even from a late backlog"; a program that keeps the bookmarks loses
none). Right: the rows are printed once they have arrived. With --control the follower is off until the backlog has
arrived.
"""

# Play: 55 s, race

import os
import time

from _client import Follower, log, put
from _mesh import FAULT, LOGGER, bm, csv, mesh, radio, settle, start, verdict, within

mesh()
proxy, link = radio(200, 200_000)
start("gauge", "--watch", LOGGER, "--watch-interval", "100ms", "--proxy", proxy)
log("done/before.csv", csv(900, 2))
settle()
followers = [Follower("gauge/done/")]
within(20, followers[0].rows)
if not FAULT:
    followers[0].stop()
link("down")
log("new/day.csv", csv(0, 288))
time.sleep(2)
for number in range(30):
    put(f"{number}.jpg", os.urandom(20_000), wait=False)
os.rename(LOGGER / "new/day.csv", LOGGER / "done/day.csv")
time.sleep(1.5)
link("up")
settle()
assert bm("ada", "get", "gauge/done/day.csv").stdout.decode() == csv(0, 288)
if FAULT:
    followers[0].stop(after=12)
followers.append(Follower("gauge/done/").stop(after=5))
missing = set(csv(0, 288).splitlines()) - {row for follower in followers for row in follower.rows()}
verdict(
    missing,
    f"{len(missing)} of 288 rows were never printed; it said {[line for it in followers for line in it.warnings]}",
)
