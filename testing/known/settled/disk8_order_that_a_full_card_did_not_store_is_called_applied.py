"""A gateway with a full card says that it has applied a courier's order, and forgets it at its next start.

`import` exits 0, and the courier carries back the answer `applied`. The order was never stored. After a restart the
gateway goes by its own settings again, while the office's `orders` goes on showing `applied`. With no link, nothing
reminds it until the next courier.

That breaks P8 (nothing is acknowledged on a full disk), the rule that `orders` shows the true state and P130. It would
be right to keep room for the orders, as for the roster, or to say that this one is not stored. The control's card has
room.
"""

# Play: 5 s, steady

from contextlib import nullcontext

from _disk import *

lap, archives = mesh(3)
(gauge,) = enrol(lap, "gateway", [Node("gauge", *NO_LINK)])
disk = on_a_disk(gauge)
gauge("sync")
lap("set", "gauge", "hold-back=*.jpg")
lap("export", ROOT / "out")
gauge.start()
with disk.full() if FAULT else nullcontext():
    imported = gauge("import", ROOT / "out", ok=False)
    gauge("export", ROOT / "back")
    gauge.stop()
lap("import", ROOT / "back")
(order,) = lap.j("orders")

gauge.start()
gauge.put("weir.jpg", os.urandom(1000))
is_in_force = bool(gauge.j("status")[0]["objects"].get("held_back"))
is_wrong = imported.rc == 0 and order["state"] == "applied" and not is_in_force
verdict(
    is_wrong,
    f"import exits {imported.rc}, the office shows {order['state']}, and after a restart the order is {'in force' if is_in_force else 'forgotten'}",
)
