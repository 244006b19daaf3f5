"""`tail --follow` never prints the rows of a log that is written and compressed between two looks of a running gateway.

It says only that a `.gz` file is not text. That breaks Q191, and is what hub5's fix leaves. The cause is
`Feed::find_saved_again` in reader/src/feed/saved_again.rs, by which only a file that was found after a stop is unpacked.
Right: the rows are printed. With --control a look falls before the compression.
"""

# Play: 20 s, race

import gzip

from _client import Follower
from _gate import Station
from _mesh import FAULT, csv, mesh, start, verdict, within

mesh()
start("ada")
gauge = Station(interval="2s").start()
follower = Follower("gauge/", "--all")
gauge.add("battery.csv", csv(900, 10))
gauge.sync()
gauge.add("level.csv", rows := csv(0, 20))
if not FAULT:
    gauge.sync()
gauge.add("level.csv.gz", gzip.compress(rows.encode()))
(gauge / "level.csv").unlink()
gauge.sync()
is_printed = within(8, lambda: set(rows.splitlines()) <= set(follower.rows()))
verdict(not is_printed, f"the log's rows were printed: {is_printed}; warnings {follower.stop().warnings}")
