"""A mesh of real processes on loopback, enrolled as docs/OPERATIONS.md says."""

import json
import os
import random
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ..nodes import proxy
from .disk import Disk, can_mount
from .machine import Machine

ROOT = Path(__file__).parents[2]
ARCHIVE_PORT = 7411


def each(work, items, at_once=16):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


class Fleet:
    def __init__(self, options, root, record):
        self.root, self.record, self.removed = root, record, set()
        counts = {"analyst": options.analysts, "archive": options.archives, "gateway": options.gateways}
        names = [f"{role}-{n}" for role, count in counts.items() for n in range(count)]
        self._claim, addresses = _claim_addresses(len(names))
        self.machines = [Machine(options.program, root, name, at, record) for name, at in zip(names, addresses)]
        self.analysts, self.archives, self.gateways = ([m for m in self.machines if m.role == r] for r in counts)
        self.admins, self.slow = self.analysts[:2], self.gateways[:-1:20]
        self.logging = [*self.gateways[:-1:8], *self.gateways[2:-1:40], self.gateways[-1]]
        self._cuts, self._cuts_lock = [], threading.Lock()
        self._proxy = proxy.Proxy([machine.address for machine in self.machines])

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
                print(f'proxy = "socks5://{machine.address}:{proxy.PORT}"', file=config)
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
        self._proxy.close()
        each(Disk.discard, [machine.disk for machine in self.machines if machine.disk])
        self._claim.close()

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
        cuts = [set(cut) for cut in self._cuts]
        sides = {m.address: sum(1 << n for n, cut in enumerate(cuts) if m in cut) for m in self.machines}
        self._proxy.arrange(sides, slow=[gateway.address for gateway in self.slow])


def _claim_addresses(count):
    """A loopback address of its own keeps each machine's ports free across restarts.

    Gives a socket, which keeps other runs out of this block of addresses while it is open, and the addresses.
    """
    claim = socket.socket()
    while True:
        second, third = random.randrange(1, 240), 16 * random.randrange(16)
        with suppress(OSError):
            claim.bind((f"127.{second}.{third}.254", ARCHIVE_PORT))
            return claim, [f"127.{second}.{third + number // 250}.{1 + number % 250}" for number in range(count)]


def _give_disk(machine):
    machine.disk = Disk(machine.mount, 4 << 30 if machine.role == "archive" else 1 << 30)
