"""`watch-delete` keeps a file once the archives have said that they do not have it. After a restart with no link, it deletes it.

Two of three archives lose their disks, and the third is off. The gateway's `sync` exits 3 because its earlier data is missing, and
it rightly keeps the logger's file, which is then all that anyone can reach. The gateway restarts while its radio is down, and deletes
the file. Only memory had the word that it was missing. That breaks P63 and B16: if the third archive stays dead, the file is lost.

Right: the file stays until the archives have it again, as it does with no restart (--control).
"""

# Play: 40 s, steady

import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, held, wipe  # noqa: E402
from ..outcome import FAULT, said, setup, until, verdict, within  # noqa: E402

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    file, data = mesh.folder() / "survey.bin", os.urandom(1_500_000)
    file.write_bytes(data)
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-finished-after", "1s", "--watch-delete"]
    flags += ["--disk-budget", "1kB"]
    # The logger still has it open, which stands for the hour in which it is not yet finished.
    with open(file, "rb"):
        gauge.start(*flags)
        arrived = lambda: mesh.admin.call("get", "gauge/survey.bin", check=False).stdout == data
        until(lambda: gauge.call("sync") and arrived(), "the file does not arrive")
        gauge.put("later.bin", os.urandom(600_000), "--wait")
        until(lambda: held(gauge) < 2, "the gateway keeps its own copy")

        for archive in mesh.archives:
            archive.stop()
        for archive in mesh.archives[:2]:
            wipe(archive)
            archive.start()
        sync = gauge.call("sync", "--timeout", "60s", check=False)
        setup(sync.returncode == 3 and b"do not have" in sync.stderr, f"the gateway is not told: {said(sync)}")

        for archive in mesh.archives:
            archive.stop()
        if FAULT:
            gauge.restart(*flags)
    verdict(not within(15, lambda: not file.exists()), f"the file is deleted, after a sync that gave {said(sync)}")
