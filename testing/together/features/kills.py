"""Nodes are killed or stopped, and stay so for a while. Commands then stand in for them."""

from ..causes import DARK
from ..story import only_if
from .feature import Feature, step


class Kills(Feature):
    @step(3)
    def a_gateway(self, dice):
        _halt(self.mesh.pick_gateway(dice), dice)

    @step(1)
    def an_analyst(self, dice):
        _halt(dice.choice(self.mesh.analysts), dice)

    @step(1.5)
    def an_archive(self, dice):
        archive = dice.choice(self.mesh.archives[:2])
        only_if(archive.is_running)
        darken(self.mesh)
        _halt(archive, dice)


def darken(mesh):
    """Only the first two archives ever fail, since the promises cover two losses and no more."""
    if len(mesh.archives) <= 5:  # In a larger mesh a read is silent about them.
        mesh.causes.add(DARK)
    else:  # None of these meshes has many to spare.
        mesh.alerts.add("quorum_at_risk")
    mesh.alerts |= {"holders_dark", "below_three", "not_replicating"}


def _halt(machine, dice):
    machine.stop(kill=dice.random() < 0.7)
    machine.troubles["stopped"] = machine.start
    if dice.random() < 0.5:
        machine.cure("stopped")
