"""A small mesh of real processes on loopback, enrolled as docs/OPERATIONS.md says, and the model that goes with it."""

import subprocess
import time
from contextlib import contextmanager
from itertools import count

from ..fleet.disks import mount_memory
from ..fleet.links import UNHINDERED, Pace
from ..fleet.machine import enrol
from ..fleet.samples import rows
from ..fleet.streams import StreamLinks
from .machine import Gateway, Machine
from .model import Disk, Producer, Station
from .oracle import Aside, Name, name_before_aside
from .story import PATIENCE_S, Failure, only_if, wait_until

ARCHIVE_PORT = 7433
SLOW_LINK = Pace(256 << 10)
# A gateway with any other trouble may be unable to get what it saves to three archives.
HARMLESS = {"stopped", "stolen", "cloned"}
# WATCHING.md: with its node stopped, a gateway sends the rest, and says this.
NOT_LOOKED = (
    "error: the watched folder was not looked at, since the node is not running. "
    "To send what is new there, start the node and sync again"
)


class Mesh:
    def __init__(self, options, root, story):
        self.options, self.root, self.story, self.tell = options, root, story, story.tell
        self._links, self._serial, self._everyone, self._mounts = StreamLinks(), count(), [], []
        # By machine: the pace of what it sends, and of what it is sent.
        self._up, self._down = {}, {}
        # The machines that a partition has cut off from the analysts.
        self.far_side = set()
        self.archives = [self.new_machine(f"archive-{n}") for n in range(4)]
        self.analysts = [self.new_machine(name) for name in ("ada", "ben")]
        self.admin = self.analysts[0]
        self.stations = [Station(name) for name in ("weir", "ford")]
        self.gateways = [self.new_gateway(Disk(Producer(station.name, station))) for station in self.stations]
        # The causes of warnings that concern every read, and the alerts that have a cause, until the mesh next settles.
        self.causes, self.alerts = set(), set()

    @property
    def machines(self):
        return self.archives + self.analysts + self.gateways

    @property
    def all_gateways(self):
        """Those that have been retired too."""
        return [machine for machine in self._everyone if isinstance(machine, Gateway)]

    def new_machine(self, name):
        self._everyone.append(Machine(name, self.scratch(name), self._links, self.options.program, self.story))
        return self._everyone[-1]

    def new_gateway(self, disk, name=None):
        name = name or disk.producer.name
        self._everyone.append(Gateway(name, self.scratch(name), self._links, self.options.program, self.story, disk))
        return self._everyone[-1]

    def scratch(self, name):
        return self.root / f"{name}-{next(self._serial)}"

    def enrol(self):
        self.phrase = self.scratch("phrase")
        self.phrase.write_text(self.admin.must("init", "--name", self.admin.name, quietly=True)[0]["recovery_phrase"])
        self._admit_archives(self.archives)
        self.admit("analyst", self.analysts[1:], "--admin")
        self.admit("gateway", self.gateways)
        for analyst in self.analysts:
            analyst.use_proxy_and_serve_s3()
        for machine in self.machines:
            machine.start()
        for machine in self.analysts + self.gateways:
            self.sync(machine, quietly=True)
            machine.has_restarted = False

    def add_archives(self, names):
        """They come first, among those that may fail."""
        new = [self.new_machine(name) for name in names]
        self._admit_archives(new, first_site=next(self._serial))
        self.archives[:0] = new
        for archive in new:
            archive.use_proxy()
            archive.start()
        self.spread_roster(self.admin)

    def _admit_archives(self, archives, first_site=0):
        for n, archive in enumerate(archives, first_site):
            archive.settings["listen"] = f"{archive.address}:{ARCHIVE_PORT}"
            archive.request = ["--address", archive.settings["listen"], "--site", f"site-{n}"]
        self.admit("archive", archives)

    def admit(self, role, machines, *flags, by=None):
        requests = {machine: machine.request if role == "archive" else [] for machine in machines}
        admin = by or self.admin
        # Only the first release's `admit` never syncs, and before the archives run there is nobody to sync with.
        offline = [] if admin.is_running or admin.program != self.options.program else ["--sync-timeout", "0s"]
        enrol(admin, role, requests, self.scratch("ticket"), *flags, *offline)

    def pick_gateway(self, dice, without=()):
        """Most things happen to one station, so that they meet."""
        station = self.stations[0] if dice.random() < 0.9 else self.stations[1]
        fit = [it for it in self.gateways if it.station is station and not it.troubles.keys() & set(without)]
        only_if(fit)
        return dice.choice(fit)

    def contents(self, dice):
        """Bytes that no other write has. Past 256 KiB an object is stored and sent in another way."""
        size = dice.choices([40, 3_000, 300_000], [70, 27, 3])[0]
        return (
            self.rows(dice, dice.randint(1, size // 40))
            if dice.random() < 0.5
            else dice.randbytes(dice.randint(20, size))
        )

    def rows(self, dice, count):
        return rows(dice, count, "logger").encode()

    def name(self, name, causes=()):
        station = next(station for station in self.stations if name.startswith(f"{station.name}/"))
        return (Aside if name_before_aside(name) else Name)(station, name, {*self.causes, *causes})

    def replicated_ids(self):
        writes = (write for station in self.stations for write in station.all_writes())
        return {write.id for write in writes if write.id and write.is_replicated}

    @property
    def has_three_archives(self):
        return not self.far_side and sum(archive.is_running for archive in self.archives) >= 3

    @property
    def has_all_archives(self):
        return not self.far_side and all(archive.is_running for archive in self.archives)

    def can_replicate(self, gateway):
        return self.has_three_archives and gateway.troubles.keys() <= HARMLESS

    def sync(self, machine, quietly=False):
        """Gives its status."""
        reply = machine.ask("sync", "--timeout", f"{PATIENCE_S}s", quietly=quietly)
        if "watch" in machine.settings and not machine.is_running:
            if not reply.code:
                raise Failure("false success", f"sync on {machine.name} exits 0, though its node is stopped")
            is_done = (reply.code, reply.error) == (3, NOT_LOOKED)
        else:
            is_done = not reply.code
        if not is_done:
            raise Failure(
                "stands still", f"sync on {machine.name}: {reply.error}\n  Its log ends: {machine.last_words()}"
            )
        if machine in self.gateways:
            machine.disk.confirm_outbox()
        return reply.lines()[0]

    def administer(self, *arguments, by=None):
        """Changes the roster, and lets every analyst hear of it, as the handbook says."""
        admin = by or self.admin
        self.sync(admin, quietly=True)
        lines = admin.must(*arguments)
        self.spread_roster(admin)
        return lines

    def spread_roster(self, admin):
        for analyst in [admin, *self.analysts]:
            self.sync(analyst, quietly=True)
        # An archive's own `sync` would also wait for batches that it may rightly decline.
        digest = admin.status()["roster"]["digest"]
        for archive in self.archives:
            if archive.is_running:
                wait_until(
                    "stands still",
                    lambda: archive.status()["roster"]["digest"] != digest and "the roster does not spread",
                )

    def await_all_archives(self, analyst):
        """An analyst whose link has returned counts archives as dark until it has dialled them again."""
        running = sum(archive.is_running for archive in self.archives)
        if analyst.is_running:
            wait_until("stands still", lambda: analyst.status()["holders"]["live"] < running and "archives stay dark")

    def set_link(self, machine, state):
        """`state` is "up", "slow", "silent" or "down"."""
        self.tell(f"the link of {machine.name} is {state}", depth=2)
        if state in ("silent", "down"):
            self._links.cut(machine, [machine.label], None, "hang" if state == "silent" else "reset")
        else:
            self._links.mend(machine)
        self._up[machine] = SLOW_LINK if state == "slow" else UNHINDERED
        self._set_pace(machine)

    def set_far_side(self, machines):
        self.tell(f"beyond a partition are {sorted(machine.name for machine in machines)}", depth=2)
        self.far_side = machines
        self._links.cut("partition", _labels(machines), None, "reset")

    @contextmanager
    def line_to(self, machine, delay_s=0, bytes_per_s=None):
        """Meanwhile all that it is sent is so late, or so slow."""
        self.tell(f"the line to {machine.name} takes {delay_s} s, at {bytes_per_s or 'any'} bytes a second", depth=2)
        self._down[machine] = Pace(bytes_per_s, delay_s)
        self._set_pace(machine)
        yield
        del self._down[machine]
        self._set_pace(machine)

    @contextmanager
    def kept_apart(self, some, others):
        """Meanwhile they cannot reach each other, though all other machines can reach both."""
        self.tell(f"{[it.name for it in some]} cannot reach {[it.name for it in others]}", depth=2)
        self._links.cut("apart", _labels(some), _labels(others), "reset")
        yield
        self._links.mend("apart")

    def impair_link(self, gateway, state):
        self.set_link(gateway, state)
        self.alerts.add("not_replicating")
        gateway.troubles["link"] = lambda: self.set_link(gateway, "up")

    @contextmanager
    def stopped(self, machine, kill=False):
        """Afterwards it runs again, if it did before."""
        was_running = machine.is_running
        machine.stop(kill)
        yield
        if was_running:
            machine.start()

    def retire(self, gateway):
        """It is switched off for good."""
        gateway.stop(kill=True)
        gateway.disk.lose()
        gateway.troubles.clear()
        self.gateways.remove(gateway)

    def let_watcher_scan(self):
        """Only makes it likely that a change is saved before the next. Nothing is judged by it."""
        time.sleep(0.25)

    def mount(self, path):
        """Gives the empty folder a file system of its own. That needs root, so it says whether it could."""
        if not mount_memory(path, 2 << 30):
            self.tell("nothing can be mounted here, so the steps that need it are left out")
            return False
        self._mounts.append(path)
        return True

    def move_mount(self, source, target):
        subprocess.run(["mount", "--bind", source, target], check=True)
        self._mounts.append(target)
        self._unmount(source)

    def close(self):
        for machine in self._everyone:
            machine.halt()
        self._links.close()
        while self._mounts:
            self._unmount(self._mounts[-1])

    def _unmount(self, path):
        subprocess.run(["umount", "--lazy", path], check=True)
        self._mounts.remove(path)

    def _set_pace(self, machine):
        self._links.slow(machine.label, self._up.get(machine, UNHINDERED), self._down.get(machine, UNHINDERED))


def _labels(machines):
    return [machine.label for machine in machines]
