"""`tail --follow` prints each row of a compressed log once, however that was made, and no row of a tar file.

The gateway is off while the files are made. With --control they are plain logs, and there is no backup.
"""

# Play: 25 s, race

import bz2
import collections
import gzip
import io
import lzma
import tarfile

from _client import Follower
from _gate import Station
from _mesh import FAULT, csv, mesh, start, verdict, within


def add(name, pack, ending, text):
    gauge.add(name + ending * FAULT, pack(text.encode()) if FAULT else text)
    written.extend(text.splitlines())


def tar(text):
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w:gz") as archive:
        (member := tarfile.TarInfo("a.csv")).size = len(text)
        archive.addfile(member, io.BytesIO(text))
    return out.getvalue()


mesh()
start("ada")
gauge, written = Station().start(), []
follower = Follower("gauge/", "--all")
add("one.csv", bytes, "", csv(0, 3000))
add("two.csv", bytes, "", csv(5000, 10))
gauge.sync()
assert within(30, lambda: len(follower.rows()) == len(written))
gauge.stop()
logs = (gauge / "one.csv").read_bytes() + (gauge / "two.csv").read_bytes()
add("one.csv", bytes, "", csv(3000, 5))
add("a.csv", gzip.compress, ".gz", csv(10_000, 4000))
add("b.csv", bz2.compress, ".bz2", csv(20_000, 10))
add("c.csv", lzma.compress, ".xz", csv(21_000, 10))
if FAULT:
    gauge.add("both.csv.gz", gzip.compress(logs))
    gauge.add("both.tar.gz", tar(logs))
    gauge.add("a-again.csv.gz", gzip.compress(csv(10_000, 4000).encode()))
    gauge.add("broken.csv.gz", gzip.compress(csv(30_000, 1000).encode())[:-100])
gauge.start().sync(3)
# A logger can add to a compressed file.
for first in 40_000, 40_010:
    add("grows.csv", gzip.compress, ".gz", csv(first, 10))
    gauge.sync(3)
add("two.csv", bytes, "", last := csv(5010, 1))
gauge.sync()
assert within(30, lambda: last.strip() in follower.rows())
within(20, lambda: set(written) <= set(follower.rows()))
rows, places = collections.Counter(follower.stop().rows()), {(it["file"], it["offset"]) for it in follower.lines}
verdict(
    rows != collections.Counter(written) or len(places) != len(written),
    f"{len(written)} rows were written, and {len(rows)} printed as {rows.total()} lines, at {len(places)} places; {follower.warnings}",
)
