"""An archive's disk is full, and it is started with `--cold-store`, which is the handbook's cure for `disk_full`. Each
start rewrites `data/cold/location`, so it exits with "No space left on device", even if it has used that bucket all
along. Without the flag it starts and serves. That breaks "a node starts by itself, even on a full disk" (PROMISES.md).

Right: it starts and serves.
"""

import os
import shutil
from contextlib import suppress
from pathlib import Path

from ...promises.disk import Disk
from ..bucket import Bucket
from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive, bucket = mesh.archives[0], Bucket()
    archive.stop()
    shutil.rmtree(archive.dir / "run")
    archive.env, cold = bucket.env, ["--cold-store", "s3://history/river", "--hot-bytes", "0"]
    disk = Disk(mesh.folder("disk"), 96 << 20)
    archive.dir = Path(shutil.move(archive.dir, mesh.root / "disk"))
    archive.start(*cold)
    saved = gauge.put("level.bin", os.urandom(100_000), "--wait")
    archive.stop()
    with disk.full() if FAULT else suppress():
        archive.start()
        archive.stop()
        trouble = archive.try_start(*cold)
        is_served = not trouble and archive.call("get", "--raw", saved, check=False).returncode == 0
    verdict(is_served, f"on a full disk it starts only without its cold store: {trouble}")
