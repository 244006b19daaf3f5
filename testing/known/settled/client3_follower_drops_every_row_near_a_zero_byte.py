"""One zero byte in a log makes `tail --follow` drop all the good rows that were sent with it, for good.

A logger's power cut, or noise on its serial line, leaves a zero byte in a CSV. The gateway goes on saving its rows, and
sends them in groups: all of an outage in one. The follower drops that whole group, moves its bookmark past it, and then
prints the file's later rows as usual. It says only that the file "is not rows of text". So a database that is fed as in
rows_to_sqlite.py has a hole of as many rows as were sent together, which no restart fills.

It breaks READING.md ("prints each row that arrives", and a program that keeps the bookmarks loses none).
Right: every row that has no zero in it is printed. With --control the noise is a 0xff byte.
"""

# Play: 20 s, race

import time

from _client import Follower, log
from _mesh import FAULT, LOGGER, bm, csv, mesh, radio, settle, start, verdict, within

mesh()
proxy, link = radio(20, 10_000_000)
start("gauge", "--watch", LOGGER, "--watch-interval", "100ms", "--proxy", proxy)
good = []


def add(first, count):
    text = csv(first, count)
    good.extend(text.splitlines())
    log("level.csv", text)
    time.sleep(0.3)


add(0, 3)
settle()
follower = Follower("gauge/", "--all")
within(20, follower.rows)
link("down")
for first in range(3, 303, 50):
    add(first, 50)
log("level.csv", b"2026-05-29 21:41:40,303,12" + (b"\0" if FAULT else b"\xff") + b"1,9.0,12.6\n")
for first in range(304, 604, 50):
    add(first, 50)
link("up")
settle()
add(604, 1)
settle()
assert set(good) <= set(bm("ada", "get", "gauge/level.csv").stdout.decode("latin-1").splitlines())
within(20, lambda: good[-1] in follower.rows())
follower.stop(after=3)
again = Follower("gauge/").stop(after=4)
missing = set(good) - set(follower.rows() + again.rows())
print("it said:", follower.warnings + again.warnings)
verdict(
    missing,
    f"{len(missing)} of {len(good)} good rows were never printed; the last row was: {good[-1] in follower.rows()}",
)
