"""A paged `ListObjects` (the older call) misses a file that moved onto an earlier page, if another client has since
asked for a page of one key that ends at the same marker.

It is what the fix of desk10 leaves, and breaks P50. Right: all four files are listed, or the page is refused, as it is
with no other client (--control).
"""

# Play: 10 s, race

import os

from _client import QUICK, log
from _mesh import FAULT, LOGGER, csv, mesh, serve_s3, settle, start, verdict

mesh()
start("gauge", *QUICK)
for name in "abcz":
    log(f"{name}.csv", csv(100 * ord(name), 3))
settle()
s3 = serve_s3()
page = lambda **more: [it["Key"] for it in s3.list_objects(Bucket="blindmesh", Prefix="gauge/", **more)["Contents"]]
keys = page(MaxKeys=2)
os.rename(LOGGER / "z.csv", LOGGER / "aa.csv")
settle()
if FAULT:
    marker = ""
    while marker != keys[-1]:
        (marker,) = page(MaxKeys=1, Marker=marker)
try:
    keys += page(Marker=keys[-1])
except s3.exceptions.ClientError as error:
    verdict(False, str(error))
verdict(len(keys) != 4, f"of four files, it listed {keys}")
