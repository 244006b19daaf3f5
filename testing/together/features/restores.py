"""A gateway is put back from an image of its card, which may have the logger's files on it too."""

from typing import NamedTuple

from ...fleet.disks import copy_folder
from ..model import Disk
from .acts import write_something
from .feature import Feature, step


class Image(NamedTuple):
    folder: object
    card: object
    disk: Disk


class Restores(Feature):
    def after_enrolling(self, dice):
        self._images = {}

    @step(4)
    def take_an_image_or_put_it_back(self, dice):
        gateway = self.mesh.pick_gateway(dice, without=["no card", "full card", "rot"])
        with self.mesh.stopped(gateway, kill=dice.random() < 0.5):
            if gateway in self._images and dice.random() < 0.8:
                self._restore(gateway, self._images[gateway], with_card=dice.random() < 0.5)
            else:
                self._images[gateway] = self._take(gateway)
        if dice.random() < 0.7:
            write_something(self.mesh, gateway, dice)

    def _take(self, gateway):
        self.mesh.tell(f"an image is taken of {gateway.name}", depth=2)
        image = Image(self.mesh.scratch("image"), self.mesh.scratch("image"), gateway.disk.copy())
        copy_folder(gateway.folder, image.folder)
        copy_folder(gateway.card, image.card)
        return image

    def _restore(self, gateway, image, with_card):
        self.mesh.tell(f"{gateway.name} is restored, {'with' if with_card else 'but not'} its logger's files", depth=2)
        old, gateway.disk = gateway.disk, image.disk.copy()
        old.lose()
        gateway.disk.revive()
        copy_folder(image.folder, gateway.folder)
        gateway.write_settings()
        if with_card:
            copy_folder(image.card, gateway.card)
        gateway.disk.find_files(image.disk.files if with_card else old.files)
