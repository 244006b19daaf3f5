"""One run: load and faults, then healing, then the alarm, and last a look at every disk."""

import random
import resource
import shutil
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from .clients import LATEST, Clients
from .faults import Faults, HarshFaults
from .fleet import Fleet, each
from .judge import NOTICE_S, disagreements, judge
from .loggers import Logger
from .machine import Machine
from .record import Record, has_alert


def play(options):
    """Gives the record's entries. If the run fails, or breaks a promise, its files are kept."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with (
        tempfile.TemporaryDirectory(prefix="promises-") as root,
        closing(Record(options.record or Path(root, "record"))) as record,
        closing(Fleet(options, Path(root), record)) as fleet,
    ):
        try:
            Run(options, fleet).play()
        except Exception:
            _keep_evidence(fleet)
            raise
        if any(judge(record.entries).values()):
            _keep_evidence(fleet)
    return record.entries


def _keep_evidence(fleet):
    """Copies the record, the logs and the machines' folders to where they outlast the run."""
    each(Machine.switch_off, fleet.machines)
    kept = Path(tempfile.mkdtemp(prefix="promises-failed-"))
    # What a broken disk will not give up is left out.
    with suppress(shutil.Error):
        shutil.copytree(fleet.root, kept, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.ext4", "run"))
    print(f"The record, the logs and the machines' folders are kept in {kept}", file=sys.stderr)


class Run:
    def __init__(self, options, fleet):
        self.options, self.fleet, self.record = options, fleet, fleet.record
        self.dice, self.over, self.clients = random.Random(options.seed), threading.Event(), Clients(fleet)
        self.unlucky = self.dice.sample(fleet.archives, 2)
        aims = fleet, self.unlucky, self.over
        self.faults = Faults(*aims) if options.mild else HarshFaults(*aims, self.clients)
        # These save a backlog with no link, and first connect when the archives know of every removal.
        self.offline = fleet.gateways[-max(1, len(fleet.gateways) // 20) :]
        self.loggers = [Logger(gateway, self.record) for gateway in fleet.logging]

    def play(self):
        acts = self.begin, self.storm, self.heal, self.read_in_the_dark, self.read_back, self.darken, self.examine_disks
        for act in acts:
            print(f"{self.record.now():5.0f} s  {act.__name__.replace('_', ' ')}", file=sys.stderr)
            act()

    def begin(self):
        fleet = self.fleet
        fleet.enrol()
        each(Machine.start, fleet.archives + fleet.analysts)
        each(lambda analyst: analyst.must("sync", "--timeout", "60s"), fleet.analysts)
        fleet.cut_off(self.offline)
        each(Machine.start, fleet.gateways)
        # So that a stolen laptop has something to open, and the offline gateways something to keep from it.
        for gateway in [fleet.gateways[0], *self.offline]:
            self.clients.put(gateway, self.dice)
        self.clients.sync(fleet.gateways[0], "60s")

    def storm(self):
        size, seconds = len(self.fleet.machines), self.options.seconds
        loops = [(self.clients.act, 0.1)] * (6 + size // 12) + [(self.faults.act, 1)] * (4 + size // 25)
        loops += [(lambda dice: self.faults.partition(dice, dice.uniform(0, min(20, seconds / 3))), seconds / 4)]
        loops += [(self._send_large, 0.5)] * (1 + size // 75) + [(self.faults.decay, 6)]
        loops += [(self._drain_backlog, 2)] * (1 + size // 150) + [(self._log, 0.05)] * (1 + size // 150)
        loops += [(self._read_watched, 0.2)] * (1 + size // 100) + [(self._strike_logger, 1)] * (1 + size // 150)
        if not self.options.mild:
            loops += [(self._rewrite, 0.3), (self.faults.rot_backlog, 3)] * (1 + size // 150) + [(self._crowd, seconds / 5)]
        with ThreadPoolExecutor(len(loops) + 2) as pool:
            jobs = [pool.submit(self._repeat, *loop, random.Random(self.dice.random())) for loop in loops]
            jobs += [pool.submit(self._remove_machines), pool.submit(self._black_out)]
            try:
                time.sleep(seconds)
            finally:
                self.over.set()
        for job in jobs:
            job.result()

    def heal(self):
        fleet = self.fleet
        for archive in self.unlucky:
            archive.ask("verify")
        self._settle(fleet.members(fleet.archives + fleet.analysts), "backbone")
        self.record.note("first link", machines=[gateway.name for gateway in self.offline])
        fleet.rejoin(self.offline)
        self._settle(fleet.members(), "healed")

    def read_back(self):
        fleet, clients = self.fleet, self.clients
        readers = fleet.members(fleet.analysts)
        if fleet.rotting:
            # Until then, reads of a station that has lost something are refused.
            each(clients.write_off, readers)
        each(lambda machine: clients.ls(machine, final=True), readers + fleet.members(fleet.archives)[:2], at_once=4)
        gets = [(self.dice.choice(readers), target, "id") for target in clients.sample(self.dice, 3 * len(fleet.machines))]
        gets += [(reader, (None, f"{g.name}/{LATEST}"), "name") for g in fleet.gateways[::4] for reader in readers]
        each(lambda get: clients.get(*get, patience_s=60, final=True), gets)
        watched = [(self.dice.choice(readers), name) for logger in self.loggers for name in logger.names]
        each(lambda get: clients.get_watched(*get, patience_s=60, final=True), watched)
        each(lambda logger: clients.update_copies(readers[0], logger, patience_s=60, final=True), self.loggers)

    def read_in_the_dark(self):
        """A laptop misses a write, and comes back when two of the archives that signed for it have gone."""
        fleet = self.fleet
        sound = [gateway for gateway in fleet.gateways if gateway not in fleet.rotting]
        for _ in range(1 + len(fleet.machines) // 25):
            writer, analyst = (self.dice.choice(fleet.members(pool)) for pool in (sound, fleet.analysts))
            away = [analyst]
            fleet.cut_off(away)
            dark = self.dice.sample(self._await_signers(*self.clients.overwrite(writer, self.dice, wait=False)), 2)
            fleet.cut_off(dark)
            if self.dice.random() < 0.5:
                analyst.start()
            fleet.rejoin(away)
            self.clients.read_latest(writer, analyst, self.dice, patience_s=60, two_dark=True)
            fleet.rejoin(dark)
        self._settle(fleet.members(), "fleet")

    def darken(self):
        """Leaves two archives, so that every object is below three. Odd seeds do it silently."""
        archives = self.fleet.members(self.fleet.archives)
        each(Machine.pause if self.options.seed % 2 else Machine.kill, archives[2:])
        self.record.note("darkened")
        deadline = self.record.now() + NOTICE_S

        def watch(machine):
            while True:
                is_last, status = self.record.now() > deadline, self.clients.status(machine, dark=True)
                if is_last or status and status["holders"]["live"] <= 2 and len(status["alerts"]) >= 2:
                    return
                time.sleep(0.5)

        each(watch, archives[:2] + self.fleet.members(self.fleet.analysts))

    def examine_disks(self):
        fleet = self.fleet
        each(Machine.switch_off, fleet.machines)
        laptops = {analyst.name: str(analyst.folder) for analyst in fleet.analysts if analyst.name in fleet.removed}
        archives = fleet.members(fleet.archives)
        opened = [archives[0], *self.unlucky]
        each(lambda a: fleet.examine(a, occasion="end", recover=a in opened, laptops=laptops), archives, at_once=8)
        each(lambda gateway: fleet.examine(gateway, occasion="theft"), fleet.gateways[::5], at_once=8)

    def _repeat(self, act, mean_rest_s, dice):
        while not self.over.wait(dice.uniform(0, 2 * mean_rest_s)):
            act(dice)

    def _send_large(self, dice):
        """Archives fail often enough to be caught carrying it. A gateway has to be aimed at."""
        gateway = dice.choice([gateway for gateway in self.fleet.slow if gateway not in self.offline])
        self.clients.put_large(gateway, dice)
        self.clients.sync(gateway, "1s")
        if dice.random() < 0.3:
            self.faults.strike(gateway, dice)
        self.clients.sync(gateway, "5s")

    def _drain_backlog(self, dice):
        """A backlog that the newest object jumps, and often a fault before the hole behind it has filled."""
        fleet = self.fleet
        gateway = dice.choice([gateway for gateway in fleet.slow if gateway not in self.offline])
        away = [gateway]
        fleet.cut_off(away)
        self.clients.put_backlog(gateway, dice)
        fleet.rejoin(away)
        self.clients.sync(gateway, "2s")
        self.clients.overwrite_and_read(gateway, dice.choice(fleet.analysts), dice)
        if dice.random() < 0.7:
            self.faults.strike(gateway, dice)
        self.clients.sync(gateway, "10s")

    def _crowd(self, dice):
        """A third of the gateways save with no link, and then all reconnect at once."""
        crowd = [gateway for gateway in self.fleet.gateways if dice.random() < 1 / 3]
        seeds = {gateway: dice.random() for gateway in crowd}
        began = self.record.now()
        self.fleet.cut_off(crowd)
        each(lambda gateway: self.clients.put(gateway, random.Random(seeds[gateway])), crowd)
        self.fleet.rejoin(crowd)
        self.record.note("fault", what="cut", machines=[gateway.name for gateway in crowd], began=began, loses_since=None)
        each(lambda gateway: self.clients.sync(gateway, "1s"), crowd, at_once=150)

    def _rewrite(self, dice):
        dice.choice(self.loggers).rewrite(dice)

    def _log(self, dice):
        dice.choice(self.loggers).act(dice)

    def _strike_logger(self, dice):
        self.faults.strike(dice.choice(self.loggers).gateway, dice)

    def _read_watched(self, dice):
        logger, analyst = dice.choice(self.loggers), dice.choice(self.fleet.analysts)
        reads = [
            lambda: self.clients.get_watched(analyst, dice.choice(logger.names)),
            lambda: self.clients.get_range(analyst, dice.choice(logger.names), dice),
            lambda: self.clients.update_copies(analyst, logger),
        ]
        if logger.names:
            dice.choice(reads)()

    def _await_signers(self, id):
        deadline = time.monotonic() + self.options.patience
        while time.monotonic() < deadline:
            for entry in reversed(self.record.entries):
                if entry["kind"] == "replicated" and id in entry["ids"]:
                    return [archive for archive in self.fleet.archives if archive.name in entry["holders"]]
            time.sleep(0.02)
        raise RuntimeError(f"{id} was not replicated in a healthy mesh")

    def _black_out(self):
        if not self.over.wait(self.options.seconds * 0.65):
            self.faults.black_out()

    def _remove_machines(self):
        """Two admins remove a laptop each without hearing of the other. Then a gateway goes, and an archive."""
        fleet, (first, second) = self.fleet, self.fleet.admins
        self.over.wait(self.options.seconds / 4)
        apart = [second, *fleet.archives[::2], *fleet.gateways[:-len(self.offline):2]]
        fleet.cut_off(apart)
        each(lambda pair: self._remove(*pair), zip(fleet.admins, fleet.analysts[2:]))
        self.over.wait(self.options.seconds / 10)
        fleet.rejoin(apart)
        self._remove(first, fleet.gateways[1])
        if len(fleet.archives) > 5:
            # In the midst of faults, it may be one of only three copies in the admin's sight.
            self._remove(second, self.unlucky[0], "--force")

    def _remove(self, admin, target, *flags):
        with admin.fault_lock:
            answer = admin.ask("remove", target.name, "--yes", "--sync-timeout", "1s", *flags)
            self.record.note("remove", machine=admin.name, target=target.name, **answer.facts())
            self.fleet.removed.add(target.name)
            # A removal that no other machine has yet would be lost with this disk.
            self.faults.spare(admin)

    def _settle(self, machines, who):
        deadline = time.monotonic() + self.options.patience
        while True:
            each(lambda machine: self.clients.sync(machine, "3s"), machines, at_once=48)
            statuses = dict(zip((machine.name for machine in machines), each(self.clients.status, machines)))
            for gateway in set(machines).intersection(self.fleet.rotting):
                if has_alert(statuses[gateway.name], "saved_lost"):
                    self.clients.write_off(gateway)
            others = self._statuses_of_those_named(statuses)
            if time.monotonic() > deadline or not any(disagreements(statuses, self.fleet.removed, others)):
                return self.record.note("settled", who=who, statuses=statuses, others=others)
            time.sleep(0.5)

    def _statuses_of_those_named(self, statuses):
        """Of the other gateways, those of which an alert tells."""
        alerts = (alert for status in statuses.values() if status for alert in status["alerts"])
        names = {name for alert in alerts for name in alert.get("gateways", [])} - statuses.keys()
        return {it.name: self.clients.status(it) for it in self.fleet.members() if it.name in names}
