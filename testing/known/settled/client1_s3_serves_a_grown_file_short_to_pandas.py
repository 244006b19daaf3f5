"""Through S3, pandas goes on getting a log as it was when its folder was once listed, with no error.

s3fs remembers a listing for as long as its process lives, and sends each file's ETag in `If-Match`. Any S3 server
answers 412 once the file has changed, and s3fs then raises and forgets the listing. blindmesh passes that `If-Match`
if the file has only grown, however long ago the ETag was given, and answers 206 with the old bytes and the old size.
So S3.md's own `pandas.read_csv("s3://...")` lacks every row since the listing, in each later read of that notebook.

It breaks P50 (a read by name has every announced write, or is refused) and P53 (`If-Match` passes only for the same).
Right: the second read has the new rows, or it fails. With --control the folder is not listed first.
"""

# Play: 50 s, race

import time

import pandas
import s3fs
from _client import QUICK, log, start_s3
from _mesh import FAULT, bm, mesh, settle, start, verdict

mesh()
start("gauge", *QUICK)
address, key, secret = start_s3()
options = {"key": key, "secret": secret, "endpoint_url": f"http://{address}"}
log("level.csv", "minute,level\n0,100\n")
settle()


def read():
    try:
        return pandas.read_csv("s3://blindmesh/gauge/level.csv", storage_options=options).level.tolist()
    except OSError as error:
        return type(error).__name__


if FAULT:
    print("listed:", s3fs.S3FileSystem(**options).ls("blindmesh/gauge"))
print("first read:", read())
levels, short = [100], []
for minute, level in enumerate([250, 900, 2400], 1):
    log("level.csv", f"{minute},{level}\n")
    levels.append(level)
    settle()
    assert bm("ada", "get", "gauge/level.csv").stdout.endswith(b"%d\n" % level)
    # Longer, in all, than the node keeps anything for a query.
    time.sleep(12)
    got = read()
    print("announced:", levels, "pandas:", got)
    if isinstance(got, list) and got != levels:
        short.append(got)
verdict(short, f"{len(short)} of 3 later reads were short with no error; the last gave {got} for {levels}")
