"""Every laptop is lost. The copy of the roster that was kept with the phrase is older than a restatement. `recover
join` takes it, with all archives in reach, and exits 0. But the new laptop is no member, and can read nothing.

Right: it is an admin, or the command fails and asks for a newer roster.
"""

import shutil

from ..mesh import Mesh, alerts, restate
from ..outcome import FAULT, said, verdict, within

with Mesh() as mesh:
    (gauge,), _, admin = mesh.usual(), mesh.enrol("analyst", ["tom"], "--admin"), mesh.admin
    gauge.put("level.csv", b"1.42\n", "--wait")
    roster = shutil.copy(admin.dir / "identity/roster", mesh.root / "roster")
    restate(admin, "--without", "tom")
    mesh.settle()
    cara, source = mesh.node("cara"), roster if FAULT else admin.dir
    join = cara.call("recover", "join", "--name", "cara", "--from", source, data=mesh.phrase.encode(), check=False)

    def reads():
        cara.call("sync", "--timeout", "10s", check=False)
        return cara.call("get", "gauge/level.csv", check=False).stdout == b"1.42\n"

    verdict(
        join.returncode or within(30, reads), f"the laptop has {alerts(cara)}, and `recover join` gave {said(join)}"
    )
