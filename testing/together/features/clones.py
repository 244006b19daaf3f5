"""A gateway's card is copied, and both copies run until the operator deletes one."""

from ...fleet.disks import copy_folder
from ..settle import await_agreement
from ..story import only_if
from .acts import write_something
from .feature import Feature, step


class Clones(Feature):
    draws = ["write-off"]

    @step(2)
    def copy_a_card(self, dice):
        mesh, original = self.mesh, self.mesh.pick_gateway(dice, without=["no card", "rot", "stolen", "over allowance"])
        only_if(sum(gateway.station is original.station for gateway in mesh.gateways) == 1)
        clone = mesh.new_gateway(original.disk.copy(), f"{original.name}-clone")
        with mesh.stopped(original, kill=True):
            copy_folder(original.folder, clone.folder)
            copy_folder(original.card, clone.card)
        clone.disk.find_files(original.disk.files)
        clone.disk.producer.was_copied = clone.station.is_sending = True
        mesh.alerts.add("cloned")
        mesh.gateways.append(clone)
        clone.start()
        clone.troubles["cloned"] = lambda: self._delete(clone, original)
        original.troubles["cloned"] = lambda: self._delete(clone, original)
        for gateway in dice.choices([original, clone], k=3):
            write_something(mesh, gateway, dice)

    def _delete(self, clone, original):
        self.mesh.retire(clone)
        original.troubles.pop("cloned", None)
        _end_the_alert(self.mesh, original)


def _end_the_alert(mesh, gateway):
    # It is raised only once the gateway has heard what the other copy did.
    await_agreement(mesh)
    mesh.sync(gateway)
    if "cloned" in gateway.alerts():
        gateway.must("write-off")
