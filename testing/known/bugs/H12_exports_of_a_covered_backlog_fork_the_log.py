"""A gateway with no link, and no node running, has a backlog from before a laptop's removal. Each export seals that under
a new cover, and so signs the same positions again. After enough files the archives refuse the fork.

Right: every file is taken. (--control: no laptop is removed.)
"""

from ..links import Link
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    admin, (gauge,), link, stick = mesh.admin, mesh.usual(), Link(), mesh.root / "stick"
    mesh.enrol("analyst", ["ben"])
    gauge.call("sync")
    link.guard(gauge).cut()
    gauge.put("level.csv", b"1.42\n")
    if FAULT:
        admin.call("remove", "ben", "--yes")
    admin.call("export", stick)
    gauge.call("import", "--timeout", "1s", stick, check=False)
    for day in range(48):
        stick.unlink()
        gauge.put("status.txt", b"%d" % day)
        gauge.call("export", stick)
        run = admin.call("import", "--timeout", "20s", stick, check=False)
        if run.returncode:
            break
    verdict(run.returncode == 0, f"file {day} gives {said(run)}, and an archive has {alerts(mesh.archives[0])}")
