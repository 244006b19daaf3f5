"""Every archive has moved a file to its bucket, and fetches from there at 5 Mbit/s. All is sound, and the laptop's own
link is fast. `get` fails part of the way through, and says that no archive has an undamaged copy: the archives say
"come back" for longer than the 10 s for which a read tries. That breaks COLD-STORE.md ("the asker is told to come
back"), and the rule that slowness may cost time but never an answer.

Right: go on asking while an archive says that the bytes are on their way. With `--control` the buckets' lines are not
limited.
"""

import os
import time

from ..bucket import Bucket, local_files
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    (gauge,), data = mesh.usual(), os.urandom(40_000_000)
    gauge.put("survey.bin", data, "--wait")
    buckets = [Bucket() for _ in mesh.archives]
    for archive, bucket in zip(mesh.archives, buckets):
        archive.stop()
        archive.env = bucket.env
        archive.start("--cold-store", "s3://history/river", "--hot-bytes", "0")
    until(lambda: not any(map(local_files, mesh.archives)), "the files do not move")
    for bucket in buckets:
        bucket.down = 625_000 if FAULT else None
    failures = 0
    for attempt in range(3):
        # The archives forget what they have fetched after 10 s.
        time.sleep(25 if attempt else 12)
        run = mesh.admin.call("get", "gauge/survey.bin", check=False)
        print(f"get: exit {run.returncode}, {len(run.stdout):,} of {len(data):,} bytes, {run.stderr.decode()[:90]!r}")
        failures += run.returncode != 0 or run.stdout != data
    print("alerts:", [alerts(archive) for archive in mesh.archives])
    verdict(
        not failures, f"{failures} of 3 reads failed, with three sound archives and three sound buckets", is_race=True
    )
