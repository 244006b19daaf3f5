"""A hostile archive invents a report from an analyst, with a loss and any alerts that it likes. Every archive and
laptop saves it, and only that analyst's next report could replace it, but a healthy analyst never makes one. So after
the liar's removal, syncs, restarts and `write-off`, `status --check` fails on every machine, for good. THREAT_MODEL.md
says that once the archive is removed, the next report or two put that right.

Right: a laptop's visit with nothing to report ends what was said of it, as a gateway's does.
"""

import time

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    gauge.put("level.csv", b"1.42\n", "--wait")
    (ben,) = mesh.enrol("analyst", ["ben"])
    mesh.admin.start()
    ben.start()
    liar, honest = Seized(mesh.archives[0]), [*mesh.archives[1:], mesh.admin, ben]
    until(lambda: len(liar.to_archives()) == 3, "the honest archives do not dial")
    if FAULT:
        saved_lost = 1 << 1
        liar.to_archives()[0].say("Reports", [[id_of(ben), [saved_lost, None, 0, 0, None, None, 1], 0, 1 << 43]])
        within(60, lambda: all("gateway_saved_lost" in alerts(it) for it in mesh.archives[1:]))
    time.sleep(5)
    liar.end()
    mesh.admin.call("remove", "archive-0", "--yes")
    gauge.call("sync")
    for _ in range(3):
        ben.put("notes.txt", b"all is well\n", "--wait")
        ben.call("sync")
    listing = mesh.admin.call("ls", check=False)
    for node in honest:
        node.restart()
    for node in honest:
        node.call("sync")
    for node in honest:
        node.call("write-off", check=False)
    is_over = within(60, lambda: not any(map(alerts, honest)))
    print("ls, before the write-off:", said(listing))
    print({node.name: alerts(node) for node in honest})
    verdict(is_over, "a removed archive's invention keeps an alert standing on every machine")
