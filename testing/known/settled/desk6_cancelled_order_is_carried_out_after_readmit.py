"""An order that `orders --cancel` has cancelled is carried out, `on-receive` and all, by a gateway that was out
meanwhile.

Ada sends a bad program to every gateway. One's admission becomes void. She cancels the order, and `orders` shows
only `cancelled`. She readmits the gateway, and it loads the program. With --before, she cancels a setting while the
gateway is still a member, and a colleague's laptop that had not heard of that brings it back. With --control the
gateway is never out.
"""

# Play: 10 s, steady

from _keys import *

ada, archives = mesh()
ben, cy = enrol(ada, "analyst", [Node("ben"), Node("cy")], "--admin")
di, weir = enrol(ada, "analyst", [Node("di")]), enrol(ada, "gateway", [Node("weir")])
weir("sync"), ben("sync"), cy("sync")
gauge = enrol(ben, "gateway", [Node("gauge")])
gauge.configure(f"on-receive = 'touch {ROOT}/loaded'")
gauge("sync")


def go_out():
    cy("remove", "ben", "--not-stolen", "--yes", *(["--sync-timeout", "0s"] if FAULT else []))
    cy("sync")


if "--before" in sys.argv:
    order = ada.j("set", "gauge", "monthly-budget=5GB")[0]["order"]
    di("sync"), ada("orders", "--cancel", order), go_out(), di("sync")
    cy("readmit", "gauge", ok=FAULT)
    di("sync"), gauge("sync"), di("sync"), gauge("sync")
    states = [it["state"] for it in di.j("orders")]
    verdict("applied" in states, f"the cancelled order is {states}")
(ROOT / "logger.cr1").write_text("bad")
order = ada.j("send", "*", ROOT / "logger.cr1")[0]["order"]
go_out(), ada("sync"), ada("orders", "--cancel", order)
shown = [it["state"] for it in ada.j("orders")]
ada("readmit", "gauge", ok=FAULT)
for _ in range(3):
    ada("sync"), gauge("sync")
verdict((ROOT / "loaded").exists(), f"`orders` showed {shown}; the program was loaded: {(ROOT / 'loaded').exists()}")
