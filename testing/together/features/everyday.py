"""What happens in every history: people read, look at alerts, and cure some trouble early."""

from ..causes import PARTED
from ..settle import catch_up
from ..story import Failure, only_if
from .feature import Feature, step


class Everyday(Feature):
    draws = [
        "init --name",
        "request --role --name --address --site",
        "admit --role --admin --out --sync-timeout",
        "join",
    ]
    draws += ["run --listen --proxy --watch --watch-interval", "events"]

    @step(4)
    def read(self, dice):
        station = self.mesh.pick_gateway(dice).station
        only_if(station.writes)
        name = dice.choices(list(station.writes), [len(writes) ** 2 for writes in station.writes.values()])[0]
        reader = dice.choice(self.mesh.analysts)
        self.reads.one_way(reader, name, dice)
        self.reads.some_bytes(reader, name, dice)

    @step(2)
    def read_a_folder(self, dice):
        station = self.mesh.pick_gateway(dice).station
        self.reads.mirror(self.mesh.admin, station)
        self.reads.listing(dice.choice(self.mesh.analysts), station, dice)
        self.reads.rows(self.mesh.admin, station)

    @step(3)
    def wait_for_a_gateway(self, dice):
        gateway = self.mesh.pick_gateway(dice)
        only_if(self.mesh.can_replicate(gateway))
        if gateway.is_running:
            catch_up(self.mesh, gateway)
        else:
            self.mesh.sync(gateway)

    @step(1)
    def look_at_alerts(self, dice):
        for machine in self.mesh.machines:
            for code, message in machine.alerts().items():
                if not self._has_cause(machine, code):
                    raise Failure("alert with no cause", f"{machine.name} has {code}: {message}")

    @step(2)
    def cure_something(self, dice):
        simple = ("link", "stopped", "full card", "no card", "partition")
        troubles = [
            (machine, trouble) for machine in self.mesh.machines for trouble in simple if trouble in machine.troubles
        ]
        only_if(troubles)
        machine, trouble = dice.choice(troubles)
        machine.cure(trouble)

    def _has_cause(self, machine, code):
        mesh = self.mesh
        # OPERATIONS.md: after a start, a machine sends nothing until it has heard from enough archives.
        if code == "too_few_answer":
            return PARTED in mesh.causes and machine not in mesh.archives and machine.is_unchecked
        if code == "gateway_too_few_answer":  # Word of its end may be beyond the partition.
            return PARTED in mesh.causes and any(it.has_restarted for it in mesh.all_gateways)
        return code.removeprefix("gateway_").removeprefix("archive_") in mesh.alerts
