"""The logger's card is no longer mounted, or its folder is gone. The node runs on, with an alert, even after a restart."""

from ..story import only_if, wait_until
from .feature import Feature, step


class LostCards(Feature):
    def before_enrolling(self, dice):
        self._gateway = self.mesh.gateways[0]
        self._is_mounted = dice.random() < 0.5 and self.mesh.mount(self._gateway.card)

    @step(2.5)
    def take_it_out(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["no card", "full card"])
        only_if(gateway.is_running)
        mesh.let_watcher_scan()
        mesh.tell(f"the logger's card is taken out of {gateway.name}", depth=2)
        mesh.alerts.add("watch_gone")
        shelf, is_mounted = mesh.scratch("shelf"), self._is_mounted and gateway is self._gateway

        def put_it_back():
            mesh.move_mount(shelf, gateway.card) if is_mounted else shelf.rename(gateway.card)

        if is_mounted:
            shelf.mkdir()
            mesh.move_mount(gateway.card, shelf)
        else:
            gateway.card.rename(shelf)
        gateway.troubles["no card"] = put_it_back
        _require_alert(gateway)

    @step(2)
    def look_again(self, dice):
        gateway = self.mesh.pick_gateway(dice)
        only_if("no card" in gateway.troubles and gateway.is_running)
        if dice.random() < 0.5:
            gateway.stop()
            gateway.start()
        _require_alert(gateway)


def _require_alert(gateway):
    wait_until("no alert", lambda: "watch_gone" not in gateway.alerts() and f"{gateway.name} lacks watch_gone")
