"""An S3 client that reads a rotating log as READING.md says, with `PM2.5*.csv*`, leaves out all its earlier rows in
silence. Those are listed as `PM2~KEY.5.csv`, and the client matches the pattern itself.

It is what the fix of wire18 leaves. Right: the pattern gives every row, or the read is refused. With --control the name
is PM2_5.csv.
"""

# Play: 10 s, race

from fnmatch import fnmatchcase

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, s3_get, serve_s3, verdict

stem = "PM2.5" if FAULT else "PM2_5"
mesh()
gauge = Station().start()
for first in 0, 300:
    (gauge / f"{stem}.csv").write_text(HEADER + csv(first, 300))
    gauge.sync(1.5)
s3 = serve_s3()
keys = [it["Key"] for it in s3.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["Contents"]]
bodies = [s3_get(s3, key) for key in keys if fnmatchcase(key, f"gauge/{stem}*.csv*")]
if any(isinstance(it, int) for it in bodies):
    verdict(False, "the read is refused")
missing = len(set((csv(0, 300) + csv(300, 300)).encode().splitlines()) - set(b"".join(bodies).splitlines()))
verdict(missing, f"{missing} of 600 rows are left out; the keys are {keys}")
