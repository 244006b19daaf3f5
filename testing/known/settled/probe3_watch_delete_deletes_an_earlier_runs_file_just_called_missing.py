"""`watch-delete` deletes a file just after `sync` has said that the archives do not have it, if a run that deleted nothing sent it.

A file is replicated while deletion is off, as it is before it is first set, and in each trial of a release. Two of three archives
then lose their disks, and the third is off. The gateway starts with `watch-delete`, and its `sync` exits 3 because earlier data is
missing. The same run then deletes the logger's file. That breaks P63 and B16: if the third archive stays dead, the file is lost.

Right: the file stays until the archives have it again, as it does if deletion was on all along (--control).
"""

# Play: 45 s, steady

import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, held, wipe  # noqa: E402
from ..outcome import FAULT, said, setup, until, verdict, within  # noqa: E402

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    file, data = mesh.folder() / "survey.bin", os.urandom(1_500_000)
    file.write_bytes(data)
    keeping = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-finished-after", "1s", "--disk-budget", "1kB"]
    deleting = [*keeping, "--watch-delete"]
    # The logger still has it open, which stands for the hour in which it is not yet finished.
    with open(file, "rb"):
        gauge.start(*(keeping if FAULT else deleting))
        arrived = lambda: mesh.admin.call("get", "gauge/survey.bin", check=False).stdout == data
        until(lambda: gauge.call("sync") and arrived(), "the file does not arrive")
        gauge.put("later.bin", os.urandom(600_000), "--wait")
        until(lambda: held(gauge) < 2, "the gateway keeps its own copy")
        gauge.call("sync")

        for archive in mesh.archives:
            archive.stop()
        for archive in mesh.archives[:2]:
            wipe(archive)
            archive.start()
        gauge.restart(*deleting)
        sync = gauge.call("sync", "--timeout", "60s", check=False)
        setup(sync.returncode == 3 and b"do not have" in sync.stderr, f"the gateway is not told: {said(sync)}")
    verdict(not within(15, lambda: not file.exists()), f"the file is deleted, after a sync that gave {said(sync)}")
