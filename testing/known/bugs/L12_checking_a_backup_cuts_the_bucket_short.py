"""An operator checks last night's backup of an archive's folder with `blindmesh --dir BACKUP verify`. No node is run,
but the command obeys the copied `config.toml`, and uploads the backup's half-written segment over the whole one that
the live archive has since moved to the bucket and deleted from its disk. The live archive goes on claiming those
objects. That breaks "the archive never deletes" (COLD-STORE.md), and destroys a copy that a receipt was signed for.

Right: nothing in the bucket is ever replaced by less, and only `run` moves files.
"""

import os
import shutil
import time

from ..bucket import Bucket
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive, bucket = mesh.archives[0], Bucket()
    archive.stop()
    archive.env = bucket.env
    (archive.dir / "config.toml").write_text('cold-store = "s3://history/river"\nhot-bytes = "0"\n')
    archive.start()
    gauge.put("monday.bin", os.urandom(50_000), "--wait")

    backup = mesh.node("backup")
    backup.env = bucket.env
    shutil.copytree(archive.dir, backup.dir, ignore=shutil.ignore_patterns("run"))

    files = {f"gauge/tuesday-{i}.bin": os.urandom(50_000) for i in range(5)}
    for name, data in files.items():
        gauge.put(name.split("/")[1], data, "--wait")
    archive.restart()
    until(lambda: not os.listdir(archive.dir / "data/segments"), "the segment does not move")
    sizes = lambda: [len(body) for key, body in bucket.objects.items() if "/segments/" in key]
    print("segments in the bucket:", sizes())
    if FAULT:
        print("verify on the backup:", said(backup.call("verify", check=False)))
    time.sleep(2)
    print("segments in the bucket:", sizes(), "; the live archive's alerts:", alerts(archive))

    # Replicated objects survive any two machine losses. A gateway is free to drop its own copy.
    mesh.archives[1].stop()
    mesh.archives[2].stop()
    archive.stop()
    rescue, rescued = mesh.node("rescue"), mesh.root / "rescued"
    rescue.env = bucket.env
    print(
        "recover read:",
        said(
            rescue.call("recover", "read", "--from", archive.dir, "-o", rescued, data=mesh.phrase.encode(), check=False)
        ),
    )
    lost = [
        name for name, data in files.items() if not (rescued / name).exists() or (rescued / name).read_bytes() != data
    ]
    verdict(
        not lost,
        f"{len(lost)} of {len(files)} objects that this archive signed for are gone from it, and no disk had a fault",
        is_race=True,
    )
