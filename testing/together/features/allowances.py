"""An admin sets an allowance that a gateway then exceeds. What is declined waits, and what was replicated stays so."""

from ..story import only_if
from .acts import PUT_NAMES, put_one
from .feature import Feature, step


class Allowances(Feature):
    draws = ["allow"]

    @step(1.5)
    def set_too_low(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["over allowance", "cloned"])
        only_if(mesh.has_three_archives)
        whom = dice.choice([[], [gateway.disk.producer.name]])
        mesh.administer("allow", "100kB", *whom)
        mesh.alerts |= {"over_allowance", "batch_refused", "not_replicating", "below_three"}
        for limited in [gateway] if whom else mesh.gateways:
            limited.troubles["over allowance"] = lambda: self._raise(whom, limited)
        put_one(mesh, gateway, PUT_NAMES[1], dice.randbytes(200_000))

    def _raise(self, whom, gateway):
        self.mesh.administer("allow", "100GB", *whom)
