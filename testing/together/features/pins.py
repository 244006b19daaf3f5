"""An analyst pins some names, and reads with no link. What is pinned must be there, as new as at its last sync."""

from .. import ways
from ..causes import OFFLINE, named, real_doubts
from ..story import Failure, only_if
from .feature import Feature, step


class Pins(Feature):
    draws = ["pin --stale", "unpin --all", "get --no-wait"]

    def after_enrolling(self, dice):
        self._pinned = set()

    @step(2)
    def pin(self, dice):
        mesh, station = self.mesh, self.mesh.pick_gateway(dice).station
        only_if(mesh.has_three_archives and station not in self._pinned)
        mesh.alerts.add("pins_behind")
        # A glob must be refused, unless it pins what `ls` would list.
        if dice.random() < 0.7 or mesh.admin.ask("pin", f"{station.name[:2]}*/").code:
            reply = mesh.admin.ask("pin", f"{station.name}/")
            standing = mesh.causes.union(*(mesh.name(name).grounds for name in station.writes))
            if reply.code == 3 and named(real_doubts(reply.error), standing):
                reply = mesh.admin.ask("pin", "--stale", f"{station.name}/")
            if reply.code:
                raise Failure("pin failed", reply.error)
        self._pinned.add(station)

    @step(0.3)
    def unpin(self, dice):
        only_if(self._pinned)
        station = min(self._pinned, key=lambda station: station.name)
        is_all = dice.random() < 0.5
        self.mesh.admin.must("unpin", "--all" if is_all else f"{station.name}/")
        self._pinned -= self._pinned if is_all else {station}

    @step(2.5)
    def read_on_the_train(self, dice):
        mesh, reader, station = self.mesh, self.mesh.admin, self.mesh.pick_gateway(dice).station
        only_if(mesh.has_three_archives and station.writes)
        mesh.sync(reader)
        mesh.alerts |= {"offline", "pins_behind", "holders_dark"}
        mesh.set_link(reader, "down")
        name = max(station.writes, key=lambda name: len(station.writes[name]) + 3 * dice.random())
        if dice.random() < 0.3:
            self.reads.judge(reader, name, ways.get(mesh, reader, name), [OFFLINE])
        if dice.random() < 0.2:
            answer = ways.python(mesh, reader, name, stale=True)
        else:
            answer = ways.get(mesh, reader, name, "--stale", *dice.choice([[], ["--no-wait"]]))
        cause = OFFLINE._replace(may_refuse=False, may_be_older=False) if station in self._pinned else OFFLINE
        self.reads.judge(reader, name, answer, [cause])
        if answer.data is not None and not answer.word:
            mesh.name(name).fail("read with no link, without a word", answer)
        mesh.set_link(reader, "up")
        mesh.sync(reader)
        mesh.await_all_archives(reader)
