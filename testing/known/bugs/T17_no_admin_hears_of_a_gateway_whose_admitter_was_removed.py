"""An admin admits a gateway in the field, and that laptop is lost and removed before it has synced. The gateway is shown
that its admission is void, but the archives take no record of it. So it saves for nobody, and no admin is told. That
breaks "admins are told of void members".

Right: an admin's list of members, or one of its alerts, names the gateway.
"""

from ..links import Firewall
from ..mesh import Mesh, knows, out
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    mesh.usual()
    (ben,), ada = mesh.enrol("analyst", ["ben"], "--admin"), mesh.admin
    Firewall().guard(ben)
    (weir,) = mesh.enrol("gateway", ["weir"], by=ben)
    if not FAULT:
        weir.call("sync")
    ada.call("remove", "ben", "--yes")
    weir.start("--sync-interval", "1s")
    ada.start()
    until(lambda: "ben" in out(weir), "the gateway does not hear of the removal")
    is_told = within(15, lambda: knows(ada, "weir") or "weir" in str(ada.status()["alerts"]))
    verdict(is_told, "no admin has heard of the gateway")
