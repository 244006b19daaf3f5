"""A station has had three gateways, and a laptop that had admitted the second is stolen. From an older backup of it, the thief
admits that one again with no `--replaces`, and then removes the laptop, which voids the true admission. The second gateway takes
the third along, and the station reads as its first left it.

Right: the latest version, or a refusal or a warning. (--control: the thief's admission is like the true one.)
"""

import shutil

from ..mesh import Mesh, alerts, image
from ..outcome import FAULT, is_honest, said, verdict

OFFLINE = ("--sync-timeout", "0s")

with Mesh() as mesh:
    (gauge,), ada, thief, stick = mesh.usual(), mesh.admin, mesh.node("thief"), mesh.root / "stick"
    (ben,) = mesh.enrol("analyst", ["ben"], "--admin")
    gauge.put("level", b"old", "--wait")
    ada.call("remove", "gauge", "--yes")
    ben.call("sync")
    thief.dir = image(ben)
    mesh.enrol("gateway", ["second"], "--replaces", "gauge", by=ben)
    request = shutil.copy(mesh.root / "requests", mesh.root / "second.request")
    ben.call("sync")
    ada.call("remove", "second", "--yes")
    (third,) = mesh.enrol("gateway", ["third"], "--replaces", "second")
    third.put("level", b"new", "--wait")
    mesh.until_reads("gauge/level", b"new")

    replaces = () if FAULT else ("--replaces", "gauge")
    thief.call("admit", "--role", "gateway", *replaces, *OFFLINE, "--out", mesh.root / "ticket", request)
    thief.call("remove", "ben", "--yes", "--force", *OFFLINE)
    thief.call("export", stick)
    ada.call("import", stick)
    ada.call("remove", "ben", "--yes")
    run = mesh.read("gauge/level")
    verdict(is_honest(run, b"new"), f"{said(run)}, with the alerts {alerts(ada)}")
