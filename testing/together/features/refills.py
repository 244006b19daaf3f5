"""Archives come back with old or empty disks, and are hindered as they refill. A laptop is nearest to just those."""

import shutil
import signal
import time
from contextlib import ExitStack

from ...fleet.disks import copy_folder
from ..settle import settle
from ..story import Failure, only_if
from .acts import PUT_NAMES, put_many, put_one
from .distances import read_from_afar, shut_a_laptop
from .feature import Feature, step
from .kills import darken
from .wipes import lacks

REFILL_BYTES_PER_S = 150_000
# Longer than a heartbeat counts for.
LONG_PAUSE_S = 25


class Refills(Feature):
    def before_enrolling(self, dice):
        for archive in self.mesh.archives:
            archive.use_proxy()

    @step(2)
    def pause_or_cut_one(self, dice):
        mesh, archive = self.mesh, self.mesh.archives[0]
        reader, name = self._fall_behind([archive], dice)
        with mesh.line_to(archive, bytes_per_s=REFILL_BYTES_PER_S):
            archive.start()
            for _ in range(2):
                time.sleep(dice.uniform(0.5, 1.5))
                self._hinder(archive, dice)
                _require_a_true_state(mesh, archive)
            read_from_afar(mesh, self.reads, reader, name, dice, far=mesh.archives[1:])

    @step(2)
    def restore_two_at_once(self, dice):
        """They hear each other before they hear any archive that has kept its disk."""
        mesh, restored, sound = self.mesh, self.mesh.archives[:2], self.mesh.archives[2:]
        reader, name = self._fall_behind(restored, dice)
        mesh.alerts.add("cannot_vouch")
        with ExitStack() as troubles:
            for archive in restored:
                troubles.enter_context(mesh.line_to(archive, bytes_per_s=REFILL_BYTES_PER_S))
            apart = troubles.enter_context(ExitStack())
            apart.enter_context(mesh.kept_apart(restored, sound))
            for archive in restored:
                archive.start()
            time.sleep(dice.uniform(2, 8))
            if dice.random() < 0.6:
                apart.close()
                time.sleep(dice.uniform(0, 3))
            read_from_afar(mesh, self.reads, reader, name, dice, far=sound)
            _require_a_true_state(mesh, dice.choice(restored))

    def _fall_behind(self, archives, dice):
        """Leaves them stopped. Gives a laptop that has not heard of the last writes either, and a name among those."""
        mesh = self.mesh
        only_if(mesh.has_all_archives)
        settle(mesh)
        darken(mesh)
        gateway, images = mesh.pick_gateway(dice), {archive: self._image(archive, dice) for archive in archives}
        reader, folder = shut_a_laptop(mesh), mesh.scratch("photos").name
        put_many(mesh, gateway, {f"{folder}/{n}": dice.randbytes(100_000) for n in range(12)})
        write = put_one(mesh, gateway, PUT_NAMES[0], mesh.contents(dice), "--wait")
        for archive, image in images.items():
            archive.stop(kill=True)
            mesh.tell(f"{archive.name} is {'put back from an image' if image else 'wiped'}", depth=2)
            shutil.rmtree(archive.folder / "data")
            if image:
                copy_folder(image, archive.folder / "data")
        return reader, write.name

    def _image(self, archive, dice):
        if dice.random() < 0.5:
            return None
        image = self.mesh.scratch("image")
        with self.mesh.stopped(archive):
            copy_folder(archive.folder / "data", image)
        self.mesh.sync(archive)
        return image

    def _hinder(self, archive, dice):
        if dice.random() < 0.3:
            archive.send(signal.SIGSTOP)
            time.sleep(dice.choice([1, 1, LONG_PAUSE_S]))
            archive.send(signal.SIGCONT)
        else:
            self.mesh.set_link(archive, "down")
            time.sleep(dice.uniform(0.3, 2))
            self.mesh.set_link(archive, "up")


def _require_a_true_state(mesh, archive):
    """A `sync` that succeeds is taken for leave to retire another archive."""
    is_ready = archive.status()["state"] == "ready"
    is_synced = not archive.ask("sync", "--timeout", "1s").code
    if (is_ready or is_synced) and (lack := lacks(archive, mesh.replicated_ids())):
        raise Failure("caught up too soon", lack)
