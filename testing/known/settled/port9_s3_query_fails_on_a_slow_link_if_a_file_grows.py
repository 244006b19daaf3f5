"""An S3 query that never pauses fails with 412, if one file takes over ten seconds to fetch and the next gains a row.

A laptop on a link of 1 Mbit/s lists two files with s3fs, and reads each once, one straight after the other. The
first has 2 MB. Meanwhile the logger adds a row to the second, and s3fs raises `FileExpired`. With a live log, each
new try fails so too.

It breaks S3.md ("A query does not fail when its files grow meanwhile", and the old ETag passes "for a query that
never pauses that long"). The cause is `Leases::admit` in frontends/src/s3/leases.rs. It notes only when each request
begins, so the time in which the server itself is answering counts as the client's pause. Right: a pause begins when
a reply has ended. With --control the link is fast.
"""

# Play: 30 s, race

import os

import s3fs
from _client import put, start_s3
from _gate import Station
from _mesh import FAULT, csv, mesh, radio, verdict

mesh()
gauge = Station().start()
put("history.parquet", os.urandom(2_000_000))
gauge.add("level.csv", csv(0, 100))
gauge.sync()
address, key, secret = start_s3("ada", "--proxy", radio(20, 1_000_000 if FAULT else 100_000_000)[0])
files = s3fs.S3FileSystem(key=key, secret=secret, endpoint_url=f"http://{address}")

names = files.ls("blindmesh/gauge")
gauge.add("level.csv", csv(100, 1))
gauge.sync(0)
try:
    sizes = [len(files.open(name).read()) for name in names]
except s3fs.utils.FileExpired as error:
    verdict(True, f"FileExpired: {error}")
verdict(False, f"it read {sizes} bytes")
