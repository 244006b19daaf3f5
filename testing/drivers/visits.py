#!/usr/bin/env python3
"""What a row of 140 bytes costs on a narrow link: on an open connection, after an outage, and from a stopped node.

    python3 -m testing.drivers.visits --archives 30 --retired 120

It needs root, since the mesh runs in network namespaces of its own. The link has 32 kbit/s up, 64 down, a round trip
of 1.5 s and 2% loss, and whole IP packets are counted, both ways. The oldest archives are replaced ten at a time, and
their addresses then fall silent. Each kind of visit is measured with all archives up, and then with a fifth dark.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path
from statistics import mean, median
from typing import Any, NamedTuple

from testing.drivers.common.node import CommandFailed, Node
from testing.drivers.common.shaper import Shaper
from testing.drivers.common.steps import exit_on_sigterm
from testing.drivers.common.waiting import holds_within, side_by_side

ROOT = Path(__file__).resolve().parents[2]
KINDS = ["open", "redial", "start"]
GATEWAYS_OF_A_KIND = 4
REPLACED_AT_ONCE = 10
FIRST_PORT = 25_000
HUB = (0.02, 0)
LINK = (1.5, 64_000, "up=32000", "loss=0.02", "queue=3s")


class Placed(Node):
    """A machine in a network namespace."""

    def __init__(self, program: Path, folder: Path, namespace: str) -> None:
        super().__init__(program, folder)
        self.prefix = ["nsenter", f"--net={namespace}"]

    def command(self, *words: Any) -> list[str]:
        return [*self.prefix, *super().command(*words)]

    def request(self, role: str, *flags: str) -> str:
        return str(self.lines("request", "--role", role, "--name", self.name, *flags)[0]["request"])

    def run(self, running: ExitStack) -> None:
        running.callback(self.stop)
        self.start(self.folder.with_suffix(".log"))

    def put_row(self, *flags: str) -> None:
        with tempfile.TemporaryFile() as row:
            row.write(os.urandom(140))
            row.seek(0)
            self.output("put", *flags, "--name", f"row-{time.time_ns()}", "-", stdin=row)


class Visit(NamedTuple):
    size_bytes: int
    seconds: float
    error: str


class Mesh:
    def __init__(self, program: Path, root: Path, running: ExitStack) -> None:
        self.program, self.root, self.running = program, root, running
        links = [HUB, *[LINK] * len(KINDS) * GATEWAYS_OF_A_KIND]
        self.shaper = running.enter_context(closing(Shaper(program.with_name("blindmesh-shaper"), links, packets=True)))
        self.shaper.up(0)
        self.ip, self.hub = self.shaper.namespaces[0]
        self.admin = Placed(program, root / "admin", self.hub)
        self.admin.output("init", "--name", "admin")
        self.admin.run(running)
        self.archives: list[Placed] = []

    def admit(self, role: str, machines: list[Placed], requests: list[str]) -> None:
        (self.root / "requests").write_text("\n".join(requests) + "\n")
        self.admin.output("admit", "--role", role, "--out", self.root / "ticket", self.root / "requests")
        side_by_side(lambda it: it.output("join", self.root / "ticket"), machines, 4)

    def add_archives(self, count: int) -> list[Placed]:
        numbers = range(len(self.archives), len(self.archives) + count)
        new = [Placed(self.program, self.root / f"archive-{number}", self.hub) for number in numbers]
        requests = []
        for number, archive in zip(numbers, new, strict=True):
            flags = ["--address", f"{self.ip}:{FIRST_PORT + number}", "--site", f"site-{number % 5}", "--room", "8TB"]
            requests.append(archive.request("archive", *flags, *(["--fast"] if number % 6 == 0 else [])))
        self.admit("archive", new, requests)
        side_by_side(lambda it: it.run(self.running), new, 4)
        self.archives += new
        return new

    def settle(self, live: int) -> None:
        def is_settled() -> bool:
            status = self.archives[-1].status()
            is_calm = all(alert["code"] == "shares_changing" for alert in status["alerts"])
            return bool(status["holders"]["live"] == live and status["reads"]["certain"] and is_calm)

        holds_within(20, is_settled, 0.5)
        self.admin.sync(600)

    def silence(self, archive: Placed) -> None:
        port = str(FIRST_PORT + self.archives.index(archive))
        rule = ["-A", "INPUT", "-p", "tcp", "--dport", port, "-j", "DROP"]
        subprocess.run([*self.admin.prefix, "iptables", *rule], check=True)

    def replace(self, old: list[Placed], live: int, names_heirs: bool) -> None:
        new = self.add_archives(len(old))
        self.settle(live + len(new))
        flags = []
        for archive, heir in zip(old, new, strict=True) if names_heirs else []:
            archive.folder.with_suffix(".will").write_bytes(archive.output("retire", "--heir", heir.name))
            flags += ["--will", str(archive.folder.with_suffix(".will"))]
        self.admin.output("remove", *(it.name for it in old), "--yes", "--not-stolen", *flags)
        self.settle(live)
        side_by_side(self.silence, old, 1)
        side_by_side(Placed.stop, old)
        self.settle(live)

    def add_gateways(self) -> list[Placed]:
        names = [f"{kind}-{number}" for kind in KINDS for number in range(GATEWAYS_OF_A_KIND)]
        places = zip(names, self.shaper.namespaces[1:], strict=True)
        gateways = [Placed(self.program, self.root / name, namespace) for name, (_, namespace) in places]
        self.admit("gateway", gateways, [it.request("gateway") for it in gateways])
        return gateways

    def play(self, gateway: Placed, link: int, seconds: float) -> list[Visit]:
        kind, visits = gateway.name.split("-")[0], []
        if kind != "start" and not gateway.process:
            self.shaper.up(link)
            gateway.run(self.running)
            gateway.put_row("--wait")
            gateway.sync(600)
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            before, began, error = self.shaper.up(link)[link], time.monotonic(), ""
            try:
                gateway.put_row(*(["--wait"] if kind == "open" else []))
                if kind != "open":
                    gateway.output("sync", "--timeout", "120s")
            except CommandFailed as failure:
                error = str(failure)
            took = time.monotonic() - began
            time.sleep(3)
            visits.append(Visit(self.shaper.carried()[link] - before, took, error))
            if kind != "open":
                self.shaper.down(link)
                time.sleep(1)
        return visits


def measure(mesh: Mesh, gateways: list[Placed], phase: str, seconds: float) -> None:
    played = side_by_side(lambda it: mesh.play(it, gateways.index(it) + 1, seconds), gateways)
    for kind in KINDS:
        visits = [it for gateway, its in zip(gateways, played, strict=True) if kind in gateway.name for it in its]
        figures = {
            "phase": phase,
            "kind": kind,
            "visits": len(visits),
            "mean_bytes": round(mean(it.size_bytes for it in visits)),
            "median_bytes": median(it.size_bytes for it in visits),
            "median_s": round(median(it.seconds for it in visits), 1),
            "worst_s": round(max(it.seconds for it in visits), 1),
            "errors": [it.error for it in visits if it.error],
        }
        print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release", help="with blindmesh-shaper")
    parser.add_argument("--archives", type=int, default=30)
    parser.add_argument("--retired", type=int, default=0, help="how many are replaced first")
    parser.add_argument("--no-heirs", action="store_true", help="replace them without `blindmesh retire`")
    parser.add_argument("--seconds", type=float, default=150, help="how long each phase lasts")
    options = parser.parse_args()
    exit_on_sigterm(1)
    with tempfile.TemporaryDirectory(prefix="visits-") as root, ExitStack() as running:
        mesh = Mesh(options.programs.resolve() / "blindmesh", Path(root), running)
        mesh.add_archives(options.archives)
        mesh.settle(options.archives)
        mesh.admin.output("copies", "6", "--yes")
        for first in range(0, options.retired, REPLACED_AT_ONCE):
            last = min(first + REPLACED_AT_ONCE, options.retired)
            mesh.replace(mesh.archives[first:last], options.archives, not options.no_heirs)
        gateways = mesh.add_gateways()
        mesh.admin.stop()
        time.sleep(10)
        measure(mesh, gateways, "all up", options.seconds)
        live = mesh.archives[options.retired :]
        # One of each site in turn.
        for archive in (live[first + first // 5 % 5] for first in range(0, len(live) - 4, 5)):
            mesh.silence(archive)
            if archive.process:
                archive.process.kill()
        time.sleep(45)
        measure(mesh, gateways, "a fifth dark", options.seconds)


if __name__ == "__main__":
    main()
