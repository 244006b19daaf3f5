"""A gateway's radio goes silent, hangs up, or is slow."""

from .acts import write_something
from .feature import Feature, step


class Links(Feature):
    @step(3)
    def impair(self, dice):
        gateway = self.mesh.pick_gateway(dice)
        self.mesh.impair_link(gateway, dice.choice(["silent", "down", "down", "slow"]))
        write_something(self.mesh, gateway, dice)
