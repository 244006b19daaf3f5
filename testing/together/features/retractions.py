"""An admin hides an object, or a whole watched file, and sometimes brings it back."""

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
        write.retracted = Known.YES
        self._objects.append(write)

    @step(1)
    def undo(self, dice):
        only_if(self._objects and self.mesh.has_three_archives)
        write = self._objects.pop(dice.randrange(len(self._objects)))
        self.mesh.administer("retract", "--undo", write.id)
        write.retracted = Known.NO

    @step(1)
    def a_watched_file(self, dice):
        """Its name means whatever the admin reads, so that has to be known."""
        station = self.mesh.pick_gateway(dice).station
        names = [name for name, writes in station.writes.items() if writes[0].file]
        only_if(names)
        settle(self.mesh)
        expected = self.mesh.name(dice.choice(names))
        only_if(len(expected.latest) == 1 and not expected.causes)
        last = expected.latest[0]
        self.mesh.administer("retract", last.name)
        for write in station.all_writes():
            if write.file is last.file and write.disk is last.disk:
                write.retracted = Known.YES
            elif write.file and write.retracted == Known.NO and _begin_alike(write.data, last.data):
                # It may be the same file to the program, under an earlier name, or from an earlier disk.
                write.retracted = Known.PERHAPS


def _begin_alike(one, other):
    return one.partition(b"\n")[0] == other.partition(b"\n")[0]
