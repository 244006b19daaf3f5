"""`pin` and `sync` return on a running laptop, which says that all is there. Its battery then dies (or, with --kill,
only the node is killed at once). With no link the pinned files cannot be read, and their names are gone. That breaks
"`pin` returns once it is all here, readable with no link" (P45, B14). Both should make the batches, the catalog and
what is kept durable before they return.
"""

import os
import signal
import subprocess

from ...promises.disk import Disk
from ..mesh import Mesh
from ..outcome import FAULT, said, variant, verdict

with Mesh() as mesh:
    disk = Disk(mesh.folder("ben"), 256 << 20)
    (gauge,) = mesh.usual()
    (ben,) = mesh.enrol("analyst", ["ben"])

    files = {f"day-{number}.csv": os.urandom(5000) for number in range(10)}
    for name, data in files.items():
        gauge.put(name, data, "--wait")
    subprocess.run(["sync", "--file-system", ben.dir])
    ben.start()
    ben.call("pin", "gauge/")
    ben.call("sync")

    ben.stop(signal.SIGKILL if FAULT else signal.SIGTERM)
    if FAULT and not variant("--kill"):
        disk.cut_power()
    for archive in mesh.archives:
        archive.stop()
    runs = {name: ben.call("get", "--stale", "--no-wait", f"gauge/{name}", check=False) for name in files}
    failed = [run for name, run in runs.items() if run.stdout != files[name]]
    verdict(
        not failed,
        f"{len(failed)} of {len(files)} pinned files cannot be read: {failed and said(failed[0])}",
        is_race=True,
    )
