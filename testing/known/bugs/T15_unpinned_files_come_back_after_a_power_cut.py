"""`unpin --all` exits 0, and the laptop's power is then cut. At the next boot `pin` lists nothing, but all that was
pinned still opens with no link, to whoever takes the laptop, and no later start erases it. That breaks "`unpin` erases,
and overwrites, what a pin has kept" (P73). The erasure should be durable before the command returns, and be finished at
the next start.
"""

import os
import subprocess
import time

from ...promises.disk import Disk
from ..mesh import Mesh
from ..outcome import FAULT, setup, verdict

with Mesh() as mesh:
    disk = Disk(mesh.folder("ben"), 256 << 20)
    (gauge,) = mesh.usual()
    (ben,) = mesh.enrol("analyst", ["ben"])

    gauge.put("nests.csv", secret := os.urandom(5000), "--wait")
    ben.call("pin", "gauge/")
    subprocess.run(["sync", "--file-system", ben.dir])

    ben.call("unpin", "--all")
    if FAULT:
        disk.cut_power()
    setup(not ben.lines("pin"), "the pin is still listed, so its owner can tell")
    ben.start()
    ben.call("sync")
    time.sleep(5)
    ben.stop()
    for archive in mesh.archives:
        archive.stop()
    run = ben.call("get", "--stale", "--no-wait", "gauge/nests.csv", check=False)
    verdict(run.stdout != secret, "nothing is pinned, and the file still opens with no link", is_race=True)
