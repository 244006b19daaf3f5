"""`tail --follow` prints all of a day's rows a second time when the logger appends today.csv to year.csv and deletes it.

That is one of READING.md's own cases, and `get -r` has each row once. The repeats have another `file` and `offset`, so rows_to_sqlite.py
stores every reading twice. Nothing has crashed, and no card was wiped.

It breaks Q194. Right: each row is printed once. With --control today.csv is renamed instead.
"""

import collections

from _client import Follower
from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, start, verdict, within

mesh()
start("ada")
gauge = Station().start()
follower = Follower("gauge/*.csv", "--all")
gauge.add("year.csv", HEADER + csv(0, 100))
for part in HEADER + csv(100, 100), csv(200, 100):
    gauge.add("today.csv", part)
    gauge.sync()
assert within(30, lambda: len(follower.rows()) >= 302)
if FAULT:
    gauge.add("year.csv", (gauge / "today.csv").read_text().removeprefix(HEADER))
    (gauge / "today.csv").unlink()
else:
    (gauge / "today.csv").rename(gauge / "yesterday.csv")
gauge.sync()
gauge.add("year.csv", last := csv(300, 1))
gauge.sync()
assert within(30, lambda: last.strip() in follower.rows())
twice = sum(count > 1 for row, count in collections.Counter(follower.stop().rows()).items() if row != HEADER.strip())
verdict(twice, f"{twice} rows were printed twice; the station has {gauge.names()}; warnings {follower.warnings}")
