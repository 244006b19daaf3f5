"""An archive signs for a write, loses its disk before the other two copies exist, restarts, and hears every other
archive. The gateway keeps that receipt, and adds two more while the archive is paused. With those two dark, a read
gives the older version and says "You still have all that was replicated", and S3 gives 200.

Right: the write is not called replicated, or the read has it, or refuses.
"""

import signal
import subprocess
import time

from ..links import Firewall
from ..mesh import Mesh, held, pause, resume, wipe
from ..outcome import FAULT, race, said, until, verdict, within
from ..s3 import s3_get, start_s3

with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=5)
    first, *others = mesh.archives
    later, idle = others[:2], others[2:]
    line = Firewall([first])
    gauge.start("--proxy", line.url)
    gauge.put("level.csv", b"old\n", "--wait")
    until(lambda: all(held(archive) == 1 for archive in mesh.archives), "the first write does not spread")
    for archive in others:
        pause(archive)
    gauge.put("level.csv", b"new\n")
    sync = subprocess.Popen(
        gauge.command("sync", "--timeout", "5s"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    race(within(30, lambda: held(first) == 2), "the first archive does not get the write")
    time.sleep(4)
    line.cut()
    sync.wait()
    for archive in mesh.archives:
        archive.stop(signal.SIGKILL)
    if FAULT:
        wipe(first)
    for archive in mesh.archives:
        archive.start()
    for archive in mesh.archives:
        archive.call("sync")
    for archive in [first, *idle]:
        pause(archive)
    time.sleep(35)
    line.allow(later)
    line.up = True
    is_replicated = within(
        40,
        lambda: gauge.call("sync", "--timeout", "3s", check=False) and gauge.status()["objects"]["unreplicated"] == 0,
    )
    print("replicated:", is_replicated, [held(archive) for archive in later])
    line.cut()
    for archive in later:
        archive.stop(signal.SIGKILL)
    for archive in [first, *idle]:
        resume(archive)
    client = start_s3(mesh.admin)
    time.sleep(10)
    read, s3 = mesh.admin.call("get", "gauge/level.csv", check=False), s3_get(client, "gauge/level.csv")[1]
    print("get:", said(read), "\nS3:", s3)
    verdict(not is_replicated or s3 != b"old\n", "a replicated write is missed with two archives dark", is_race=True)
