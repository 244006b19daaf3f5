"""An admin hides an object, a watched file or one of its parts, and sometimes brings it back."""

from .. import ways
from ..model import Known
from ..settle import settle
from ..story import only_if
from .feature import Feature, step


class Retractions(Feature):
    draws = ["retract --undo"]

    def after_enrolling(self, dice):
        self._objects = []

    @step(2)
    def an_object(self, dice):
        station = self.mesh.pick_gateway(dice).station
        puts = [
            write
            for write in station.all_writes()
            if write.id and write.must_show and len(station.writes[write.name]) > 1
        ]
        only_if(puts and self.mesh.has_three_archives)
        write = dice.choice(puts[-3:])
        self.mesh.administer("retract", write.id)
        write.retracted, write.is_undecided = Known.YES, False
        self._objects.append(write)

    @step(1)
    def undo(self, dice):
        only_if(self._objects and self.mesh.has_three_archives)
        write = self._objects.pop(dice.randrange(len(self._objects)))
        self.mesh.administer("retract", "--undo", write.id)
        write.retracted = Known.NO

    @step(1)
    def a_watched_file(self, dice):
        last = self._settled_file(dice)
        station = last.disk.producer.station
        self.mesh.administer("retract", last.name)
        for write in station.all_writes():
            if write.file is last.file and write.disk is last.disk:
                write.retracted = Known.YES
            elif write.file and write.retracted == Known.NO and _begin_alike(write.data, last.data):
                # It may be the same file to the program, under an earlier name, or from an earlier disk.
                write.retracted = Known.PERHAPS

    @step(1)
    def a_part_for_a_while(self, dice):
        """What is left of the file never passes for the whole of it."""
        mesh, last = self.mesh, self._settled_file(dice)
        parts = [line for line in mesh.admin.must("ls", "--objects", last.name) if line["size"]]
        only_if(len(parts) > 2 and all(write.file is last.file for write in mesh.name(last.name).writes))
        part = dice.choice(parts)["id"]
        mesh.administer("retract", part)
        reader = dice.choice(mesh.analysts)
        for way in ways.whole_ways(reader):
            answer = way(mesh, reader, last.name)
            if answer.data != last.data and not answer.word:
                mesh.name(last.name).fail("short file without a word", answer)
        mesh.administer("retract", "--undo", part)
        self.reads.every_way(reader, last.name)

    def _settled_file(self, dice):
        """The last write to a watched file that reads with no doubt, so that it is known what its name means."""
        station = self.mesh.pick_gateway(dice).station
        names = [name for name, writes in station.writes.items() if writes[0].file]
        only_if(names)
        settle(self.mesh)
        expected = self.mesh.name(dice.choice(names))
        only_if(len(expected.latest) == 1 and not expected.causes)
        return expected.latest[0]


def _begin_alike(one, other):
    return one.partition(b"\n")[0] == other.partition(b"\n")[0]
