"""With `s3fs(version_aware=True)`, a read of `gauge/*.csv` succeeds without a replicated file that is in doubt.

`ListObjectVersions` marks no version of a doubtful file as `IsLatest`, which in S3 means that the key is deleted. So a
client that lists by versions drops the file with no error. Here a stolen gateway has saved a suspect later version of
one of three confirmed files.

That breaks P50, P51 and S3.md ("A query over many files fails as a whole"). Right: the file is listed, and its read is
refused, as with --control, where s3fs is not version-aware.
"""

# Play: 10 s, steady

import s3fs
from _client import put, start_s3
from _mesh import *

mesh()
last = [put(name, csv(0, 3).encode()) for name in ("a.csv", "b.csv", "c.csv")][-1]
put("a.csv", b"a thief's\n")
bm("ada", "remove", "gauge", "--trust-through", last, "--yes")
address, key, secret = start_s3()
files = s3fs.S3FileSystem(key=key, secret=secret, endpoint_url=f"http://{address}", version_aware=FAULT)
try:
    read = sorted(files.cat("blindmesh/gauge/*.csv"))
except OSError as error:
    verdict(False, f"the read fails: {str(error)[:80]}")
verdict(len(read) < 3, f"the read succeeds with {read}")
