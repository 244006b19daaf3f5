"""An admin sets an allowance that a gateway then exceeds. What is declined waits, and what was replicated stays so."""

from ..story import only_if
from .acts import PUT_NAMES, id_of, put_one
from .feature import Feature, step
from .wipes import empty_an_archive


class Allowances(Feature):
    draws = ["allow"]

    @step(1.5)
    def set_too_low(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["over allowance", "cloned", "stolen"])
        only_if(mesh.has_three_archives)
        name = id_of(mesh, gateway.disk.producer)
        if mesh.can_replicate(gateway) and dice.random() < 0.5:
            # Months of history, which is more than one month's allowance.
            put_one(mesh, gateway, PUT_NAMES[1], dice.randbytes(500_000), "--wait")
        mesh.administer("allow", "100kB", name)
        mesh.alerts |= {"over_allowance", "batch_refused", "not_replicating", "below_three"}
        gateway.troubles["over allowance"] = lambda: mesh.administer("allow", "100GB", name)
        put_one(mesh, gateway, PUT_NAMES[1], dice.randbytes(200_000))

    @step(1)
    def repair_meanwhile(self, dice):
        only_if(any("over allowance" in gateway.troubles for gateway in self.mesh.gateways))
        empty_an_archive(self.mesh, dice)
