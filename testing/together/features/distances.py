"""A laptop that has been shut reads over a slow line, from archives that are near and far, or from the last two."""

from contextlib import ExitStack

from .. import ways
from ..causes import OFFLINE
from ..settle import settle
from ..story import only_if
from .acts import PUT_NAMES, put_many, put_one
from .feature import Feature, step
from .kills import darken

FAR_S = 0.15
SLOW_BYTES_PER_S = 32_000


class Distances(Feature):
    draws = ["remove --force"]

    def after_enrolling(self, dice):
        self._has_replaced_archives = False

    @step(2)
    def read_on_a_slow_line(self, dice):
        mesh = self.mesh
        reader, name = self._write_unheard(dice)
        with mesh.line_to(reader, bytes_per_s=SLOW_BYTES_PER_S):
            read_from_afar(mesh, self.reads, reader, name, dice, far=dice.sample(mesh.archives, dice.randint(0, 3)))

    @step(2)
    def read_while_two_archives_are_replaced(self, dice):
        mesh, dead = self.mesh, self.mesh.archives[:2]
        only_if(not self._has_replaced_archives)
        reader, name = self._write_unheard(dice)
        self._has_replaced_archives = True
        for archive in dead:
            archive.stop(kill=True)
            mesh.archives.remove(archive)
        for archive in dead:
            mesh.admin.must("remove", archive.name, "--force", "--yes")
        with mesh.line_to(reader, bytes_per_s=SLOW_BYTES_PER_S):
            read_from_afar(mesh, self.reads, reader, name, dice, far=[])
        mesh.add_archives([mesh.scratch("archive").name + "b" for _ in dead])
        settle(mesh)

    def _write_unheard(self, dice):
        """So many names take the slow line more than a second."""
        mesh = self.mesh
        only_if(mesh.has_all_archives)
        settle(mesh)
        darken(mesh)
        gateway, folder = mesh.pick_gateway(dice), mesh.scratch("days").name
        reader = shut_a_laptop(mesh)
        put_many(mesh, gateway, {f"{folder}/{n}.csv": dice.randbytes(20) for n in range(400)})
        write = put_one(mesh, gateway, PUT_NAMES[0], mesh.contents(dice), "--wait")
        for archive in mesh.archives:
            mesh.sync(archive, quietly=True)
        return reader, write.name


def shut_a_laptop(mesh):
    reader = mesh.analysts[1]
    reader.stop()
    reader.troubles["stopped"] = reader.start
    return reader


def read_from_afar(mesh, reads, reader, name, dice, far):
    """Only its first read finds the laptop behind, so that is as often a listing."""
    with ExitStack() as lines:
        for archive in far:
            lines.enter_context(mesh.line_to(archive, delay_s=FAR_S))
        if dice.random() < 0.3:
            reader.cure("stopped")
        if dice.random() < 0.3:
            reads.listing(reader, mesh.name(name).station, dice)
        answer = dice.choice(ways.whole_ways(reader))(mesh, reader, name)
        # READING.md: `--stale` waits two seconds at most, and then says that it may be behind.
        reads.judge(reader, name, answer, [OFFLINE] * answer.is_stale)
