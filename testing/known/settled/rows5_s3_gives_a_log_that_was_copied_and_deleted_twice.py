"""A log that is put away with `cp` and `rm` is now served twice through S3, with 200 for both files. 3246982c gave each
row once.

Each day a script copies level.csv to days/N.csv and deletes it. With dated rows a look must fall between the two.
With --undated the rows have only the time of day, and the two commands follow at once. `get -r` warns that the files
may share rows, but unlike every other such warning this one does not make S3 refuse, so boto3, s3fs and DuckDB count
every row of the station twice, and see nothing.

It breaks READING.md ("each row once"; "S3 clients cannot show warnings, so S3 refuses more"). Right: each row once,
or a refusal. --control uses `mv`.
"""

# Play: 20 s, race

import shutil
import sys

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, s3_get, serve_s3, verdict

IS_UNDATED = "--undated" in sys.argv
mesh()
gauge = Station(interval="5s").start()
for day in range(3):
    gauge.add("level.csv", HEADER)
    for half in (0, 144):
        gauge.add("level.csv", "".join(row[11 * IS_UNDATED :] for row in csv(288 * day + half, 144).splitlines(True)))
        gauge.sync(0.1)
    if FAULT:
        shutil.copy(gauge / "level.csv", gauge / f"days/{day}.csv")
        if not IS_UNDATED:
            gauge.sync(0.1)
        (gauge / "level.csv").unlink()
    else:
        (gauge / "level.csv").rename(gauge / f"days/{day}.csv")
    gauge.sync(0.1)
    gauge.sync(0.1)
s3 = serve_s3()
bodies = [s3_get(s3, it["Key"]) for it in s3.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["Contents"]]
refused = sum(isinstance(it, int) for it in bodies)
rows = sum(len(it.splitlines()) - 1 for it in bodies if isinstance(it, bytes))
verdict(
    rows > 864 and not refused,
    f"S3 lists {len(bodies)} files, refuses {refused}, and gives {rows} rows for the logger's 864",
)
