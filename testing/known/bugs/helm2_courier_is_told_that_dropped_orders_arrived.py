"""A courier's `import` says that it brought two orders and exits 0, but a gateway on trial has thrown them away.

A trial that a courier began is always still on at the next visit, since only that visit's receipts end it. The orders of that
visit are not carried out then, nor once the trial has ended, and the courier has left by the time that anyone knows.
Right: the gateway keeps them until its trial has ended, or `import` exits 3 and says that they were not taken.
"""

# Play: 20 s, steady

import os
import signal

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict, within
from ..releases import sign_release, stage

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, stick = mesh.admin, mesh.root / "stick"
    release = sign_release(mesh)
    gauge.call("sync")
    # From here on it has no link.
    gauge.configure('proxy = "socks5://127.0.0.1:9"')
    gauge.start()

    # The first visit.
    if FAULT:
        admin.call("upgrade", "*", release)
    admin.call("sync"), admin.call("export", stick), gauge.call("import", stick)
    if FAULT:
        until(lambda: stage(gauge) == "on_trial", "no trial begins")
    until(lambda: gauge.call("export", "--offline", stick, check=False).returncode == 0, "it does not export")
    admin.call("import", stick)

    # The second visit.
    (mesh.root / "logger.cr1").write_text("BeginProg\n")
    admin.call("set", "gauge", "hold-back=*.raw"), admin.call("send", "gauge", mesh.root / "logger.cr1")
    admin.call("sync"), admin.call("export", stick)
    imported = gauge.call("import", stick, check=False)
    if imported.returncode != 0:
        verdict(FAULT and imported.returncode == 3, said(imported))

    if FAULT:
        # The trial ends on site, as docs/UPGRADES.md says. It is the same if it passes.
        pid = gauge.process.pid
        with open(f"/proc/{pid}/task/{pid}/children") as children:
            os.kill(int(children.read().split()[0]), signal.SIGKILL)
        until(lambda: stage(gauge) == "went_back", "the trial does not end")
    states = lambda: [it["state"] for it in gauge.lines("orders")]
    is_done = within(15, lambda: states() == ["applied"] * 2 and (gauge.dir / "inbox/logger.cr1").exists())
    verdict(is_done, f"import exits 0 and says {imported.stdout.decode()!r}, but the gateway's orders are {states()}")
