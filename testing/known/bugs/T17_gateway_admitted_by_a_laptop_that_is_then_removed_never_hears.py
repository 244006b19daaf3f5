"""An admin admits a gateway in the field, with no network, and that laptop is lost and removed before it has synced.
The archives refuse the gateway's admission as unsponsored, and send a stranger nothing. So no admin is ever told of a
void member, the gateway never hears of the removal, and its own alert blames the archives. That breaks "admins are told
of void members", and "a gateway that can reach one honest archive learns of a removal within 25 syncs".

Right: the admins are told of the gateway, or the gateway is shown the removal of its admitter.
"""

import json

from ..links import Firewall
from ..mesh import Mesh, alerts, out
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    mesh.usual()
    ada, (ben,) = mesh.admin, mesh.enrol("analyst", ["ben"], "--admin")
    for node in (ada, ben):
        node.call("sync")
    Firewall().guard(ben)
    (weir,) = mesh.enrol("gateway", ["weir"], by=ben)
    if not FAULT:
        weir.call("sync")
    ada.call("remove", "ben", "--yes")
    weir.put("level.csv", b"1.42\n")
    weir.start("--sync-interval", "1s")
    ada.start()
    is_told = within(
        60,
        lambda: (
            "ben" in out(weir)
            or "weir" in [it["name"] for it in ada.lines("members")]
            or "weir" in json.dumps(ada.status()["alerts"])
        ),
    )
    print("The admin's alerts:", alerts(ada), "The gateway's:", alerts(weir))
    verdict(is_told, "the gateway has not heard of the removal, and no admin has heard of the gateway")
