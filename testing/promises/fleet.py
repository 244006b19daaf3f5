"""A mesh of real processes, enrolled as docs/OPERATIONS.md says."""

import json
import os
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import clocks
from .disk import Disk, can_mount
from .machine import Machine
from .packets import Line, PacketLinks
from .streams import StreamLinks

ROOT = Path(__file__).parents[2]
ARCHIVE_PORT = 7411

SERVER, LOPSIDED, THIN = Line(1_000_000, 1_000_000), Line(2_000, 100_000), Line(20_000, 20_000)
LAPTOP = Line(10_000, 50_000)
# Those that send large objects and backlogs have the first.
RADIOS = [Line(2_000, 4_000, 100, 0.002), Line(1_000, 2_000, 200, 0.01), Line(256, 1_000, 600, 0.03)]


def each(work, items, at_once=16):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


class Fleet:
    def __init__(self, options, root, record):
        self.root, self.record, self.removed = root, record, set()
        counts = {"analyst": options.analysts, "archive": options.archives, "gateway": options.gateways}
        names = [f"{role}-{n}" for role, count in counts.items() for n in range(count)]
        self.machines = [Machine(options.program, root, name, record) for name in names]
        self.analysts, self.archives, self.gateways = ([m for m in self.machines if m.role == r] for r in counts)
        self.admins, self.slow = self.analysts[:2], self.gateways[:-1:20]
        self.logging = [*self.gateways[:-1:8], *self.gateways[2:-1:40], self.gateways[-1]]
        self._cuts, self._cuts_lock = [], threading.Lock()
        self.links = self._link_by_streams() if options.mild else self._link_by_packets()
        for machine in self.machines:
            machine.link_prefix = self.links.prefix(machine.address)
        self.rotting = [] if options.mild else [*self.gateways[3:-1:10], *self.gateways[8:-1:48]]
        if not options.mild:
            dice = random.Random(f"clocks {options.seed}")
            for machine in self.machines[1::4]:
                machine.clock_offset_s = clocks.wrong_offset_s(dice)

    def members(self, machines=None):
        return [machine for machine in machines or self.machines if machine.name not in self.removed]

    def enrol(self):
        if can_mount(self.root / "probe"):
            each(_give_disk, self.analysts + self.archives + self.gateways[::3])
        founder = self.admins[0]
        self.phrase = founder.must("init", "--name", founder.name)["recovery_phrase"]
        self._admit(self.archives)
        self._admit(self.admins[1:], "--admin")
        self._admit(self.analysts[2:])
        self._admit(self.gateways)
        for machine in self.machines:
            with open(machine.folder / "config.toml", "w") as config:
                for key, value in self.links.settings(machine.address).items():
                    print(f'{key} = "{value}"', file=config)
                if machine in self.archives[:-1]:
                    print(f'listen = "{machine.address}:{ARCHIVE_PORT}"', file=config)
                if machine in self.logging:
                    print(f'watch = "{machine.watched}"\nwatch-interval = "500ms"', file=config)
                config.flush()
                os.fsync(config.fileno())
        self._arrange()

    def cut_off(self, machines):
        """Parts these from all the rest, on top of any other cut, until `rejoin` is given the same list."""
        with self._cuts_lock:
            self._cuts.append(machines)
            self._arrange()

    def rejoin(self, machines):
        with self._cuts_lock:
            self._cuts.remove(machines)
            self._arrange()

    def examine(self, machine, **wanted):
        """Notes what a stopped machine's disk holds, as read without the program."""
        began = self.record.now()
        task = {"folder": str(machine.folder), "log": str(machine.log), "phrase": self.phrase, **wanted}
        command = [sys.executable, "-m", "testing.promises.examine"]
        found = subprocess.check_output(command, input=json.dumps(task).encode(), cwd=ROOT)
        self.record.note("disk", machine=machine.name, began=began, **json.loads(found))

    def close(self):
        each(Machine.switch_off, self.machines)
        self.links.close()
        each(Disk.discard, [machine.disk for machine in self.machines if machine.disk])

    def _link_by_streams(self):
        links = StreamLinks(len(self.machines))
        for machine, address in zip(self.machines, links.addresses):
            machine.address = address
        links.slow = [gateway.address for gateway in self.slow]
        return links

    def _link_by_packets(self):
        for number, machine in enumerate(self.machines):
            machine.address = PacketLinks.address(number, has_radio=machine.role == "gateway")
        lines = dict.fromkeys(self.analysts, LAPTOP) | dict.fromkeys(self.archives, SERVER)
        lines |= dict.fromkeys(self.archives[2::10], THIN) | dict.fromkeys(self.archives[::-6], LOPSIDED)
        lines |= {gateway: RADIOS[n % 3] for n, gateway in enumerate(self.gateways)} | dict.fromkeys(self.slow, RADIOS[0])
        return PacketLinks({machine.address: line for machine, line in lines.items()})

    def _admit(self, machines, *flags):
        ticket, requests = self.root / "ticket", self.root / "requests"
        requests.write_text("".join(line + "\n" for line in each(self._request, machines)))
        ticket.unlink(missing_ok=True)
        self.admins[0].must("admit", "--role", machines[0].role, *flags, "--out", ticket, requests)
        each(lambda machine: machine.must("join", ticket), machines)

    def _request(self, machine):
        # The last archive is a home server, which only dials.
        where = ["--address", f"{machine.address}:{ARCHIVE_PORT}"] if machine in self.archives[:-1] else []
        site = ["--site", f"site-{self.archives.index(machine) % 3}"] if machine.role == "archive" else []
        return machine.must("request", "--role", machine.role, "--name", machine.name, *where, *site)["request"]

    def _arrange(self):
        self.links.part([{machine.address for machine in cut} for cut in self._cuts])


def _give_disk(machine):
    machine.disk = Disk(machine.mount, 4 << 30 if machine.role == "archive" else 1 << 30)
