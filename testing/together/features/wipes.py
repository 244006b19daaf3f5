"""A machine keeps its identity, and loses all its data."""

import shutil
from contextlib import nullcontext

from ...fleet.disks import empty_folder
from ..model import Disk
from ..story import only_if, wait_until
from .acts import write_something
from .feature import Feature, step
from .kills import darken


class Wipes(Feature):
    @step(3)
    def a_gateway(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["no card", "full card", "rot"])
        with mesh.stopped(gateway, kill=True):
            _wipe(mesh, gateway)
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
        empty_an_archive(self.mesh, dice)

    @step(0.5)
    def an_analyst(self, dice):
        analyst = self.mesh.analysts[1]
        only_if(self.mesh.has_three_archives)
        with self.mesh.stopped(analyst, kill=True):
            _wipe(self.mesh, analyst)
        self.mesh.sync(analyst)


def empty_an_archive(mesh, dice):
    """It fills again from the rest, even while one of those is away."""
    emptied, other = mesh.archives[:2]
    only_if(mesh.has_all_archives)
    darken(mesh)
    is_away = dice.random() < 0.5
    with mesh.stopped(other) if is_away else nullcontext():
        with mesh.stopped(emptied, kill=True):
            _wipe(mesh, emptied)
        if is_away or dice.random() < 0.5:
            wait_until("stands still", lambda: lacks(emptied, mesh.replicated_ids()))


def lacks(archive, ids):
    held = {line["id"] for line in archive.ask("ls", quietly=True).lines() if line["held"]}
    return ids - held and f"{archive.name} lacks {len(ids - held)} replicated objects. Alerts: {archive.alerts()}"


def _wipe(mesh, machine):
    mesh.tell(f"{machine.name} is wiped", depth=2)
    # It has no data if it has not run since it was last wiped.
    shutil.rmtree(machine.folder / "data", ignore_errors=True)
