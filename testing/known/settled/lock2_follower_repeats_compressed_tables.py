"""`tail --follow` prints rows again for a compressed table that is written anew, for a `cp -p` of one, and for its `gunzip`.
After a wipe, `--all` misses the rows of some compressed logs (lock1).

Right: each row is printed once.
"""

# Play: 30 s, race

import collections
import gzip
import shutil
import subprocess

from _client import Follower
from _gate import Station
from _mesh import ROOT, csv, mesh, start, verdict, within


def printed_by(follower):
    within(60, lambda: set(written) <= set(follower.rows()))
    return collections.Counter(follower.stop().rows())


mesh()
start("ada")
gauge = Station().start()
follower = Follower("gauge/", "--all")
written = csv(0, 300).splitlines()
for count in 100, 200, 300:
    (gauge / "table.csv.gz").write_bytes(gzip.compress(csv(0, count).encode()))
    gauge.sync(2)
for day in range(1, 9):
    gauge.add(f"day{day}.csv.gz", gzip.compress(csv(1000 * day, 50).encode()))
    written += csv(1000 * day, 50).splitlines()
gauge.sync(2)
assert within(60, lambda: set(written) <= set(follower.rows()))
for day in range(1, 7):
    shutil.copy2(gauge / f"day{day}.csv.gz", gauge / f"copy{day}.csv.gz")
subprocess.run(["gunzip", gauge / "day8.csv.gz"], check=True)
gauge.sync(2)
gauge.add("last.csv", last := csv(20_000, 1))
written += last.splitlines()
gauge.sync()
before = printed_by(follower)

for path in gauge.folder.glob("copy*"):
    path.unlink()
gauge.stop()
shutil.rmtree(ROOT / "gauge/data")
gauge.start().sync(3)
after = printed_by(Follower("gauge/", "--all", "--afresh"))
verdict(
    before != collections.Counter(written) or set(after) != set(written),
    f"of {len(written)} rows, {len(before)} were printed as {before.total()} lines, and after a wipe {len(after)} as {after.total()}",
)
