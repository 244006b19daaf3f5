"""An `s3fs` session reads `blindmesh/*/*.csv` with no error, and without any replicated file of a station that has an
open loss.

The session has listed the bucket's top once, before the loss, so s3fs asks only for each station's folder. The server
answers 503 for the doubtful one. s3fs takes that for an `OSError`, which its walk swallows. So a query over the fleet
is silently short by a whole station.

That breaks S3.md ("A query over many files fails as a whole") for the client that the page recommends. Right: the query
fails, as it would if the names were listed and their reads refused. With --control nothing is lost.
"""

# Play: 10 s, race

import s3fs
from _client import put, start_s3
from _mesh import *

mesh(("gauge", "weir"))
for station in "gauge", "weir":
    put("a.csv", csv(0, 3).encode(), node=station)
address, key, secret = start_s3()
files = s3fs.S3FileSystem(key=key, secret=secret, endpoint_url=f"http://{address}")
files.ls("blindmesh")
put("picture.jpg", os.urandom(40_000), wait=False)
if FAULT:
    outbox = max(
        (it for it in (ROOT / "gauge/data/outbox").glob("[0-9]*-*")), key=lambda it: len(it.read_bytes().rstrip(b"\0"))
    )
    data = bytearray(outbox.read_bytes())
    data[len(data.rstrip(b"\0")) // 2] ^= 3
    outbox.write_bytes(data)
    outbox.with_name(f"parity-{outbox.name}").unlink(missing_ok=True)
assert bool(bm("gauge", "sync", check=False).returncode) == FAULT
assert within(20, lambda: bm("ada", "ls", "gauge/", check=False).returncode == (3 if FAULT else 0))
try:
    read = sorted(files.cat("blindmesh/*/*.csv"))
except Exception as error:
    verdict(not FAULT, f"the read fails: {str(error)[:80]}")
verdict(len(read) < 2, f"the read succeeds with {read}")
