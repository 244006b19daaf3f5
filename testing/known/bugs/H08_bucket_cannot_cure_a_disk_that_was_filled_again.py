"""An archive on a full disk is given a bucket, and gives up its reserve to make room for the first stub. Another
program takes that room too, before a file has moved. No stub can then be written, so no file ever moves.

Right: the files move, and the disk has room again. (--control: the other program leaves that room alone.)
"""

import os
from contextlib import suppress

from ..bucket import Bucket, local_files
from ..mesh import Mesh
from ..outcome import FAULT, verdict, within

COLD = "--cold-store", "s3://history/river", "--hot-bytes", "0"


def fill(disk):
    with suppress(OSError), open(disk / "syslog", "ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))


with Mesh() as mesh:
    disk, bucket = mesh.small_disk("archive-0", 40 << 20), Bucket()
    (gauge,), archive = mesh.usual(), mesh.archives[0]
    gauge.put("photo.jpg", os.urandom(2 << 20), "--wait")
    archive.stop()
    fill(disk)
    archive.env = bucket.env | {"AWS_ENDPOINT": "http://127.0.0.1:9"}
    archive.start(*COLD)
    archive.stop()
    if FAULT:
        fill(disk)
    archive.env = bucket.env
    archive.start(*COLD)
    verdict(within(20, lambda: not local_files(archive)), "no file moves to the bucket, so the disk stays full")
