"""What happens on one host once the clock has started: the workload's events and its live load."""

import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from typing import IO

from common.node import CommandFailed, end

from . import workload
from .local import Local
from .records import digest

Cue = tuple[float, Callable[[], None]]


class Script:
    def __init__(self, local: Local, running: ExitStack) -> None:
        self.local, self.running = local, running
        self.began_at = 0.0
        self.have_connected: set[str] = set()
        self.under_way: list[threading.Thread] = []
        self.events = list(self.cue_events())

    def play(self, began_at: float, is_resumed: bool) -> None:
        """Returns when all is done. After a restart the past events are repeated, and the past load is not."""
        self.began_at = began_at
        missed_s = time.time() - began_at if is_resumed else 0
        load = [cue for cue in self.cue_load() if cue[0] >= missed_s]
        for at_s, act in sorted(self.events + load, key=lambda cue: cue[0]):
            time.sleep(max(0, began_at + at_s - time.time()))
            act()
        for thread in self.under_way:
            thread.join()
        time.sleep(max(0, began_at + self.local.plan.lasts_s() - time.time()))

    def cue_events(self) -> Iterator[Cue]:
        for at_s, verb, nodes in self.local.plan.events:
            names = [name for name in nodes if name in self.local.nodes]
            if names and verb == "connect":
                yield at_s, partial(self.connect, names, self.arm_nudges(names), at_s)
            elif names:
                yield at_s, partial({"disconnect": self.local.disconnect, "destroy": self.destroy}[verb], names)

    def cue_load(self) -> Iterator[Cue]:
        for number, (at_s, gateway) in enumerate(self.local.plan.writes):
            if gateway in self.local.nodes:
                yield at_s, partial(self.begin, partial(self.write, gateway, number))
        for at_s, analyst, gateway in self.local.plan.reads:
            if analyst in self.local.nodes:
                yield at_s, partial(self.begin, partial(self.read, analyst, gateway))

    def begin(self, operation: Callable[[], None]) -> None:
        self.under_way.append(threading.Thread(target=operation, daemon=True))
        self.under_way[-1].start()

    def arm_nudges(self, names: list[str]) -> IO[str]:
        """Each node is nudged, as by a modem's link-up hook, once the file that this returns is closed.

        Starting hundreds of processes in turn would add a second to the wait of the last.
        """
        reading, writing = os.pipe()
        for name in names:
            nudge = self.local.nodes[name].command("sync", "--timeout", "1h")
            armed = ["sh", "-c", 'read -r _; exec "$@" >/dev/null 2>&1', "sh", *nudge]
            process = subprocess.Popen(armed, stdin=reading)
            self.local.commands[name].append(process)
            self.running.callback(end, process)
        os.close(reading)
        return self.running.enter_context(open(writing, "w"))

    def connect(self, names: list[str], trigger: IO[str], at_s: float) -> None:
        at = time.time()
        carried = self.local.connect(names)
        trigger.close()
        for name in names:
            if name.startswith("gateway") and name not in self.have_connected:
                self.local.recorder.write("up", name, at, agreed_at=self.began_at + at_s, link_bytes=carried[name])
        self.have_connected.update(names)

    def destroy(self, names: list[str]) -> None:
        self.local.disconnect(names)
        self.local.kill(names)
        self.local.record_disks("destroyed", names)

    def write(self, gateway: str, number: int) -> None:
        plan = self.local.plan
        self.local.save(gateway, "live", workload.files(plan.seed, gateway, "live", [number], plan.sizes["live"]))

    def read(self, analyst: str, gateway: str) -> None:
        """Hosts share nothing while they play, so this asks by name for a file that is known to be there."""
        name, began = f"{gateway}/{workload.file_name('history', 0)}", time.time()
        try:
            plain, error = digest(self.local.nodes[analyst].output("get", name)), None
        except CommandFailed as failure:
            plain, error = None, str(failure)
        self.local.recorder.write("read", analyst, name=name, plain=plain, error=error, took_s=time.time() - began)
