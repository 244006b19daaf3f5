"""A laptop runs with `--keep own` in a healthy mesh, and reads from the archives as usual. Yet `ls --objects` gives
every object 0 copies, and `status` says for good that no archive answers and that the objects "are on none", and
advises `write-off` and `remove`. These are false answers, and with `--notify` they are sent.

Right: it counts the copies, or says that it does not. The control keeps the catalog.
"""

import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    admin.start("--keep", "own" if FAULT else "catalog")
    gauge.put("level.csv", b"1.42", "--wait")
    admin.call("get", "gauge/level.csv")
    time.sleep(45)
    until(
        lambda: admin.call("get", "gauge/level.csv").stderr == b"" and not alerts(mesh.archives[0]),
        "the mesh is not healthy",
    )
    false = {"holders_dark", "below_three"} & set(alerts(admin))
    verdict(not false, f"it raises {sorted(false)}, and lists {admin.lines('ls', '--objects')[0]['copies']} copies")
