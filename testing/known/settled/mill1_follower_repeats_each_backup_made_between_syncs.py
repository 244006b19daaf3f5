"""`tail --follow` prints a log's rows again for each compressed backup that is made while the gateway is off.

A gateway runs only now and then. In between, a script makes `gzip -c level.csv > backup-N.csv.gz`. The follower unpacks
each backup and prints all its rows under a new file id, with no warning. `tar czf` and `cat a b | gzip` do the same.

That breaks Q194. The cause is `Feed::find_saved_again` in reader/src/feed/saved_again.rs, which takes any whole file with no
warrant for one whose rows were never seen. Right: each row is printed once. With --control the gateway runs throughout.
"""

# Play: 15 s, race

import collections
import gzip

from _client import Follower
from _gate import Station
from _mesh import FAULT, csv, mesh, start, verdict, within

mesh()
start("ada")
gauge = Station().start()
follower = Follower("gauge/", "--all")
for day in range(3):
    gauge.add("level.csv", csv(day * 100, 100))
    gauge.sync()
    if FAULT:
        gauge.stop()
    gauge.add(f"backup-{day}.csv.gz", gzip.compress((gauge / "level.csv").read_bytes()))
    if FAULT:
        gauge.start()
    gauge.sync()
gauge.add("level.csv", last := csv(300, 1))
gauge.sync()
assert within(30, lambda: last.strip() in follower.rows())
written = set((gauge / "level.csv").read_text().splitlines())
rows = collections.Counter(it for it in follower.stop().rows() if it in written)
verdict(rows.total() != 301, f"{len(rows)} rows were printed as {rows.total()} lines; warnings {follower.warnings}")
