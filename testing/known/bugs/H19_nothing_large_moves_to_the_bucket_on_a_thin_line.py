"""An archive with 2 Mbit/s upwards is given `--cold-store`, the handbook's cure for a full disk. Each 8 MiB part needs
34 s, and the S3 client gives a whole request 30 s. So no segment or large file ever moves: it is sent again for ever,
which fills the line, and `cold_store_down` blames a bucket that is sound. That breaks COLD-STORE.md ("Files move oldest
first"), and DESIGN.md: an archive on a thin line "must get slower, and nothing worse".

Right: give up on a request only when its bytes have stopped. With `--control` the line has 4 Mbit/s.
"""

import os

from ..bucket import Bucket, local_files
from ..mesh import Mesh, alerts
from ..outcome import FAULT, PATIENCE_S, setup, verdict, within

SIZE = 12_000_000

with Mesh() as mesh:
    (gauge,), bucket = mesh.usual(), Bucket()
    bucket.up = 250_000 if FAULT else 500_000
    gauge.put("photo.bin", os.urandom(SIZE), "--wait")
    archive = mesh.archives[0]
    archive.stop()
    archive.env = bucket.env
    archive.start("--cold-store", "s3://history/river", "--hot-bytes", "0")
    # Judged by the bytes that have crossed the line, so a busy machine only makes it longer.
    setup(
        within(2 * PATIENCE_S, lambda: not local_files(archive) or bucket.received > 3 * SIZE),
        "it neither moves nor sends",
    )
    print(
        f"{bucket.received:,} bytes were sent, the bucket has {sum(map(len, bucket.objects.values())):,}, and the "
        f"alerts are {alerts(archive)}"
    )
    verdict(
        not local_files(archive), f"a file of {SIZE:,} bytes has crossed the line three times over, and has not moved"
    )
