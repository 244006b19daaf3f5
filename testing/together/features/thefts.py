"""A gateway is stolen, and every other feature goes on using it. Then it is removed, and replaced."""

import datetime
from typing import NamedTuple

from ...fleet.disks import copy_folder
from ..model import Disk, Known, Producer, Write, now
from ..settle import catch_up
from ..story import Failure, only_if
from .acts import deny_thefts, id_of, put_one, write_something
from .feature import Feature, step


class Theft(NamedTuple):
    moment: int
    time: str
    replicated: set
    # The last put that is known to be honest and replicated, if any.
    last_good: Write
    # The logger's files as they were, and their model.
    card: object
    files: dict


class Thefts(Feature):
    draws = [
        "remove --yes --dry-run --sync-timeout --trust-before --trust-through --trust-nothing --not-stolen",
        "admit --replaces",
        "vouch",
        "members",
    ]

    def after_enrolling(self, dice):
        self._removed = []

    @step(3)
    def steal_or_remove(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["cloned", "no card", "rot"])
        if "stolen" in gateway.troubles:
            only_if(mesh.has_three_archives)
            gateway.cure("stolen")
            return
        only_if(len(self._removed) < 3)
        if mesh.can_replicate(gateway) and gateway.is_running and dice.random() < 0.6:
            catch_up(mesh, gateway)
            put_one(mesh, gateway, "inspected.txt", mesh.contents(dice), "--wait")
        theft = self._steal(gateway)
        gateway.troubles["stolen"] = lambda: self._remove_and_replace(gateway, theft, dice)
        write_something(mesh, gateway, dice)
        if mesh.can_replicate(gateway) and gateway.is_running and dice.random() < 0.7:
            catch_up(mesh, gateway)
            self.reads.mirror(mesh.admin, gateway.station)

    @step(0.7)
    def vouch(self, dice):
        only_if(self._removed and self.mesh.has_three_archives)
        id, producer = dice.choice(self._removed)
        self.mesh.administer("vouch", id)
        for write in producer.writes():
            write.suspect = Known.NO if write.is_replicated or not producer.station.is_sending else Known.PERHAPS

    def _steal(self, gateway):
        self.mesh.tell(f"{gateway.name} is stolen", depth=2)
        replicated = [write for write in gateway.disk.producer.writes() if write.is_replicated]
        last_good = max((write for write in replicated if write.id), key=lambda write: write.made, default=None)
        card = self.mesh.scratch("card")
        copy_folder(gateway.card, card)
        time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        return Theft(now(), time, set(replicated), last_good, card, dict(gateway.disk.files))

    def _remove_and_replace(self, gateway, theft, dice):
        mesh, producer = self.mesh, gateway.disk.producer
        id = id_of(mesh, producer)
        flags, judge = dice.choice(_kinds_of_trust(producer, theft))
        mesh.sync(mesh.admin)
        plan = mesh.admin.ask("remove", id, *flags, "--dry-run")
        if plan.code:
            # Where its log is not one line, or the good objects share a batch with others, the operator has to choose.
            if "--trust-batch" not in plan.error:
                raise Failure("remove failed", plan.error)
            flags, judge = ["--trust-nothing"], _all_suspect
        if _is_removed(mesh, id):
            raise Failure("dry run changed the roster", id)
        mesh.alerts |= {"removed", "theft_unanswered"}
        if not flags and dice.random() < 0.7:
            self._remove_from_behind(gateway)
        else:
            if not self._remove(producer, flags):
                judge = _all_suspect
            for write in producer.writes():
                write.suspect = judge(write)
        mesh.retire(gateway)
        self._removed.append((id, producer))
        self._replace(producer, theft, dice)

    def _remove(self, producer, flags):
        """Gives whether these flags did it. A backlog that has come since the dry run can leave them unclear."""
        try:
            deny_thefts(self.mesh, *self.mesh.administer("remove", id_of(self.mesh, producer), *flags, "--yes"))
            return True
        except Failure as refusal:
            if "--trust-batch" not in str(refusal) or not producer.station.is_sending:
                raise
        self.mesh.administer("remove", id_of(self.mesh, producer), "--trust-nothing", "--yes")
        return False

    def _remove_from_behind(self, gateway):
        """The admin has no link, and trusts only what it had seen. Meanwhile more arrives."""
        mesh, producer = self.mesh, gateway.disk.producer
        seen = {write for write in producer.writes() if write.is_replicated}
        mesh.alerts |= {"offline", "holders_dark", "pins_behind"}
        mesh.set_link(mesh.admin, "down")
        gateway.cure("link")
        if mesh.can_replicate(gateway):
            mesh.sync(gateway)
        (removal,) = mesh.admin.must("remove", id_of(mesh, producer), "--yes", "--sync-timeout", "0s")
        mesh.set_link(mesh.admin, "up")
        mesh.spread_roster(mesh.admin)
        mesh.await_all_archives(mesh.admin)
        deny_thefts(mesh, removal)
        for write in producer.writes():
            write.suspect = Known.NO if write in seen else Known.PERHAPS

    def _replace(self, old, theft, dice):
        mesh = self.mesh
        name = dice.choice([old.name, f"{old.station.name}-{old.place + 2}"])
        gateway = mesh.new_gateway(Disk(Producer(name, old.station, old.place + 1)))
        gateway.disk.producer.comes_after = {write for write in old.station.all_writes() if write.is_replicated}
        mesh.admit("gateway", [gateway], "--replaces", old.name)
        mesh.spread_roster(mesh.admin)
        if dice.random() < 0.5:
            mesh.tell("the logger was not stolen, and has its files", depth=2)
            copy_folder(theft.card, gateway.card)
            gateway.disk.find_files(theft.files)
        mesh.gateways.append(gateway)
        gateway.start()
        if dice.random() < 0.5:
            write_something(mesh, gateway, dice)


def _kinds_of_trust(producer, theft):
    """Each is the flags of `remove`, and whether they leave a write suspect."""

    def as_seen(write):
        return Known.NO if write.is_replicated else Known.PERHAPS

    def before_the_theft(write):
        return Known.YES if write.made > theft.moment else Known.NO if write in theft.replicated else Known.PERHAPS

    def through_the_last_good(write):
        last = theft.last_good
        is_before = write is last or write in last.own_past and write in theft.replicated and write.saved_by < last.made
        return Known.YES if write.made > theft.moment else Known.NO if is_before else Known.PERHAPS

    kinds = [([], as_seen), ([], as_seen), (["--trust-nothing"], _all_suspect)]
    if not producer.had_wrong_clock:
        kinds += [(["--trust-before", theft.time], before_the_theft)] * 2
    if theft.last_good:
        kinds += [(["--trust-through", theft.last_good.id], through_the_last_good)] * 2
    return kinds


def _all_suspect(_write):
    return Known.YES


def _is_removed(mesh, id):
    return any(member["id"] == id and member["removed"] for member in mesh.admin.must("members", quietly=True))
