"""A cancelled order is carried out after `readmit`, if a colleague's laptop that had the order was shut all the while.

Ada gives an order, Di syncs, and Ada cancels it on the archives. The gateway's admission becomes void, and Cy
readmits it. The archives have dropped the cancellation. Di never saw the gateway out, so her next sync posts the
order again.

Right: a cancelled order that no gateway had fetched is never carried out. With --control the gateway is never out.
"""

# Play: 20 s, race

from _keys import *

ada, archives = mesh()
ben, cy = enrol(ada, "analyst", [Node("ben"), Node("cy")], "--admin")
di = enrol(ada, "analyst", [Node("di")])
ben("sync"), cy("sync")
gauge = enrol(ben, "gateway", [Node("gauge")])
gauge("sync")
order = ada.j("set", "gauge", "monthly-budget=5GB")[0]["order"]
di("sync")
assert within(20, lambda: di.status()["state"] == "stopped")
ada("orders", "--cancel", order), ada("sync")
before = [it["state"] for it in ada.j("orders")]
assert within(20, lambda: ada.status()["state"] == "stopped")
cy("remove", "ben", "--not-stolen", "--yes", *(["--sync-timeout", "0s"] if FAULT else []))
cy("sync")
cy("readmit", "gauge", ok=FAULT)
di("sync"), gauge("sync"), di("sync"), gauge("sync"), di("sync")
states = [it["state"] for it in di.j("orders")]
verdict("applied" in states, f"the order was {before}, and is now {states}")
