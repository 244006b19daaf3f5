"""A machine keeps its identity, and loses all its data."""

import shutil

from ..machine import empty_folder
from ..model import Disk
from ..story import only_if
from .acts import write_something
from .feature import Feature, step
from .kills import darken


class Wipes(Feature):
    @step(3)
    def a_gateway(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["no card", "full card", "rot"])
        with mesh.stopped(gateway, kill=True):
            self._wipe(gateway)
            old, gateway.disk = gateway.disk, Disk(gateway.disk.producer)
            old.lose()
            if dice.random() < 0.6:
                gateway.disk.find_files(old.files)
            else:
                mesh.tell("so is its logger's card", depth=2)
                empty_folder(gateway.card)
        if dice.random() < 0.6:
            write_something(mesh, gateway, dice)

    @step(0.7)
    def an_archive(self, dice):
        archive = self.mesh.archives[0]
        only_if(all(other.is_running for other in self.mesh.archives[1:]))
        darken(self.mesh)
        with self.mesh.stopped(archive, kill=True):
            self._wipe(archive)

    @step(0.5)
    def an_analyst(self, dice):
        analyst = self.mesh.analysts[1]
        only_if(self.mesh.has_three_archives)
        with self.mesh.stopped(analyst, kill=True):
            self._wipe(analyst)
        self.mesh.sync(analyst)

    def _wipe(self, machine):
        self.mesh.tell(f"{machine.name} is wiped", depth=2)
        shutil.rmtree(machine.folder / "data", ignore_errors=True)  # It has none if it has not run since the last wipe.
