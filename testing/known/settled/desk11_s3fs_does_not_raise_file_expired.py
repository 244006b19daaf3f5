"""For a file that has grown since an old listing, s3fs raises `OSError: [Errno 22] ... Unknown`, and not `FileExpired`.

S3.md and the changelog promise the latter. With --control the file does not grow.
"""

# Play: 20 s, race

import time

import s3fs
from _client import QUICK, log, start_s3
from _mesh import FAULT, csv, mesh, settle, start, verdict

mesh()
start("gauge", *QUICK)
log("level.csv", csv(0, 3))
settle()
address, key, secret = start_s3()
files = s3fs.S3FileSystem(key=key, secret=secret, endpoint_url=f"http://{address}")
files.ls("blindmesh/gauge")
log("level.csv", csv(3, int(FAULT)))
settle()
time.sleep(10)
try:
    files.open("blindmesh/gauge/level.csv").read()
except OSError as error:
    verdict(not isinstance(error, s3fs.utils.FileExpired), repr(error))
verdict(FAULT, "it was read")
