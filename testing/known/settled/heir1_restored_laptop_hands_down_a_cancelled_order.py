"""An admin cancels an order, and its gateway obeys. The gateway is replaced. Her laptop is then put back from a backup.

The laptop hands the order down, and the replacement puts it in force.

The cause: `heirs::owed` (sync/src/orders/heirs.rs) goes by the laptop's own lapsed mail. Archives know that the order has ended,
but give out no mail about a gateway that is out.

Right: the order stays cancelled, as when the laptop keeps its disk (--control).
"""

# Play: 10 s, steady

from ..mesh import Mesh, image, restore, syncs_until
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    ada = mesh.admin

    def states(node):
        return {it["order"]: it["state"] for it in node.lines("orders", check=False)}

    def give(setting, gateway):
        order = ada.lines("set", gateway.name, setting)[0]["order"]
        wait_for(order, "applied", gateway)
        return order

    def wait_for(order, state, gateway):
        syncs_until(gateway, lambda: ada.call("sync") and states(gateway).get(order) == state, f"it is not {state}")

    order = give("monthly-budget=7MB", gauge)
    backup = image(ada)
    ada.call("orders", "--cancel", order)
    wait_for(order, "cancelled", gauge)
    ada.call("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
    [heir] = mesh.enrol("gateway", ["heir"], "--replaces", "gauge")
    mesh.settle()
    if FAULT:
        restore(ada, backup)
    ada.call("sync")
    # It comes after any that was handed down.
    give("sync-interval=10m", heir)
    verdict(states(heir).get(order) != "applied", f"the replacement's orders are {states(heir)}")
