"""A log with numbered, undated rows that grows and is rotated while its gateway's card is replaced is now served twice
by S3.

Its rows have a record number and a random reading, so they cannot recur. 3246982c lists it once. Since the fix of
ops9 both files stay listed. `get -r` warns, but S3 refuses neither, although ops9's page says that it does.

It breaks READING.md ("each row once"). Right: each row once through S3, or a refusal. With --control the rows have
dates.
"""

# Play: 20 s, race

import random

from _gate import Station
from _lazy import copy_folder
from _mesh import FAULT, csv, mesh, s3_get, serve_s3, verdict


def log(first):
    gauge.add(
        "level.csv", "".join(f"{first + at},{random.random():.4f}\n" for at in range(100)) if FAULT else csv(first, 100)
    )


mesh()
copy_folder("gauge", "image")
gauge = Station().start()
for first in (0, 100):
    log(first)
    gauge.sync()
gauge.stop()
copy_folder("image", "gauge")
log(200)
(gauge / "level.csv").rename(gauge / "january.csv")
gauge.start().sync()
s3 = serve_s3()
bodies = [s3_get(s3, it["Key"]) for it in s3.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["Contents"]]
refused = sum(isinstance(it, int) for it in bodies)
rows = sum(len(it.splitlines()) for it in bodies if isinstance(it, bytes))
verdict(
    rows > 300 and not refused,
    f"S3 lists {len(bodies)} files, refuses {refused}, and gives {rows} rows for the logger's 300",
)
