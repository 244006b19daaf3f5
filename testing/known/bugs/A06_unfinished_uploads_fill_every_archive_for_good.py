"""One hostile archive sends each honest one `Forward`s of uploads that no gateway began, until their disks are full.
Nothing more can be replicated, by anyone. Removing that archive and restarting the others frees nothing: spools never
expire, and no command or page tells of them. THREAT_MODEL.md knows that "one can fill disks", and says that an archive
only "slows". This is an outage of the whole mesh, which outlasts the removal.

Right: unverified spools have a bound of their own, and give way to verified data.
"""

import os
import shutil
import time
from pathlib import Path

from ..hostile import Seized
from ..keys import id_of
from ..links import in_background
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict, within
from ..wire import LARGE

DISK = 96 << 20


def fill(line, producer):
    """A spool is checked for room only when it is opened, so several are opened first."""
    size, ids = 40 << 20, [os.urandom(32) for _ in range(3)]
    for offset in range(0, size, 65536):
        for id in ids:
            line.say("Forward", [producer, LARGE, [1, [id, size]], offset, bytes(65536)])
        time.sleep(0.005)


with Mesh() as mesh:
    mesh.archives = mesh.enrol("archive", [f"archive-{i}" for i in range(4)])
    gauge, other = mesh.enrol("gateway", ["gauge", "other"])
    seized, honest = mesh.archives[0], mesh.archives[1:]
    for archive in honest:
        disk = mesh.small_disk(f"{archive.name}.disk", DISK)
        archive.dir = Path(shutil.move(archive.dir, disk))
        archive.start()
    mesh.admin.call("sync")
    gauge.put("before.csv", b"0.98\n", "--wait")
    liar = Seized(seized)
    until(lambda: len(liar.to_archives()) == 3, "the honest archives do not dial")
    for line in liar.to_archives() if FAULT else []:
        in_background(fill, line, id_of(other))
    within(120 if FAULT else 0, lambda: all("disk_full" in alerts(it) for it in honest))
    liar.end()
    mesh.admin.call("remove", seized.name, "--yes", "--force")
    for archive in honest:
        archive.restart()
    time.sleep(30)
    gauge.put("after.csv", b"1.42\n")
    run = gauge.call("sync", "--timeout", "45s", check=False)
    for archive in honest:
        spooled = sum(file.stat().st_size for file in archive.dir.glob("data/spool/*"))
        print(
            f"{archive.name}: {spooled >> 20} of {DISK >> 20} MiB are spools; alerts {alerts(archive)}; "
            f"{archive.status()['roster']['removed']} removed"
        )
    print("sync:", said(run))
    verdict(run.returncode == 0, "after the hostile archive's removal, five bytes still cannot be replicated")
