#!/usr/bin/env python3
"""What archives say to each other, idle and under steady writes of 1 kB, in all and by kind of message.

    python3 -m testing.drivers.chatter --archives 30

It needs root, since it runs in a network namespace of its own. It counts whole IP packets on the loopback there, and
shares them out among the archives, the gateways' few included. Each figure is in megabytes a day, both ways.
A laptop's packets would be among them too, so only its own figures count in a run with `--laptop`.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import Any

from testing.drivers.common.usage import cpu_s, peak_rss_mib
from testing.drivers.common.waiting import side_by_side, wait_until
from testing.fleet.machine import Machine, enrol, json_lines

ROOT = Path(__file__).resolve().parents[2]
FIRST_PORT = 10_000
SITES = 5
DAY_S = 86_400
SETTLING_S = 120
FRAME = re.compile(rb'frame kind="(\w+)" bytes=(\d+)')
LENGTH_BYTES = 3


class Node(Machine):
    def must(self, *words: Any, send: bytes = b"") -> list[Any]:
        run = self.run(*words, "--json", data=send, limit_s=600)
        if run.returncode:
            raise RuntimeError(f"{self.name}: {words[0]}: {run.stderr.decode(errors='replace')}")
        return json_lines(run.stdout)

    def status(self) -> Any:
        return self.must("status")[0]

    def frames_since(self, log_offset: int) -> Counter[str]:
        """The bytes of each kind of frame that it has received."""
        found: Counter[str] = Counter()
        with open(self.log, "rb") as log:
            log.seek(log_offset)
            for kind, size in FRAME.findall(log.read()):
                found[kind.decode()] += LENGTH_BYTES + int(size)
        return found


class Mesh:
    def __init__(self, options: argparse.Namespace, folder: Path, cleanup: ExitStack) -> None:
        def node(name: str) -> Node:
            made = Node(name, folder / name, options.program, folder / f"{name}.log")
            made.env = {"BLINDMESH_LOG": "trace"}
            cleanup.callback(made.halt)
            return made

        self.laptop = node("ada")
        self.archives = [node(f"archive-{number}") for number in range(options.archives)]
        self.gateways = [node(f"gauge-{number}") for number in range(options.gateways)]
        self.written = 0
        room = ["--room", "1TB"] if options.copies else []
        requests: dict[Machine, list[str]] = {
            archive: ["--address", f"127.0.0.1:{FIRST_PORT + number}", "--site", f"site-{number % SITES}", *room]
            for number, archive in enumerate(self.archives)
        }
        self.laptop.must("init", "--name", self.laptop.name)
        enrol(self.laptop, "archive", requests, folder / "archives.ticket")
        enrol(self.laptop, "gateway", {gateway: [] for gateway in self.gateways}, folder / "gateways.ticket")

    def write(self, per_s: float, seconds: float) -> None:
        """The gateways take turns."""
        began, puts = time.monotonic(), []
        for number in range(round(per_s * seconds)):
            time.sleep(max(0, began + number / per_s - time.monotonic()))
            gateway = self.gateways[self.written % len(self.gateways)]
            put = gateway.spawn("put", "--name", self.written, "-", stdin=PIPE, stdout=DEVNULL)
            assert put.stdin
            with put.stdin:
                put.stdin.write(os.urandom(1000))
            puts.append(put)
            self.written += 1
        time.sleep(max(0, began + seconds - time.monotonic()))
        if any(put.wait() for put in puts):
            raise RuntimeError("a put failed")

    def seconds_until_all_archives(self, what: str, field: tuple[str, str], value: int) -> float:
        began, left = time.monotonic(), list(self.archives)

        def is_so() -> bool:
            while left and left[-1].status()[field[0]][field[1]] == value:
                left.pop()
            return not left

        wait_until(f"all archives to {what}", is_so, seconds=SETTLING_S, poll_s=0.5)
        return round(time.monotonic() - began, 1)


def start(nodes: list[Node], over_s: float = 0) -> None:
    for node in nodes:
        node.launch()
        time.sleep(over_s / len(nodes))
    wait_until("the nodes to start", lambda: not any(node.is_starting() for node in nodes), seconds=600)


def loopback_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def message_names() -> dict[str, str]:
    source = (ROOT / "crates/sync/src/wire/message.rs").read_text().partition("impl Message")[0]
    return dict(re.findall(r"^    #\[n\((\d+)\)\] (\w+)", source, re.MULTILINE))


def by_name(frames: Counter[str], scale: float) -> dict[str, float]:
    names = message_names()
    return {names.get(kind, kind): round(size * scale, 1) for kind, size in frames.most_common() if size * scale >= 0.1}


def measure(mesh: Mesh, per_s: float, seconds: float) -> dict[str, Any]:
    listeners = [*mesh.archives, mesh.laptop] if mesh.laptop.process else mesh.archives
    offsets = {node: node.log.stat().st_size for node in listeners}
    bytes_before, cpu_before_s, began = loopback_bytes(), cpu_s(mesh.archives), time.monotonic()
    mesh.write(per_s, seconds)
    packets, took_s = loopback_bytes() - bytes_before, time.monotonic() - began
    cpu_share = (cpu_s(mesh.archives) - cpu_before_s) / took_s / len(mesh.archives)
    frames = sum((node.frames_since(offsets[node]) for node in mesh.archives), Counter[str]())
    frames["packets"] = packets - frames.total()
    mb_a_day = DAY_S / took_s / 1e6
    for_each_archive = 2 * mb_a_day / len(mesh.archives)
    figures = {
        "mb_a_day": round(packets * for_each_archive),
        "cpu_percent": round(100 * cpu_share, 2),
        "by_kind": by_name(frames, for_each_archive),
    }
    if mesh.laptop.process:
        figures["laptop_receives"] = by_name(mesh.laptop.frames_since(offsets[mesh.laptop]), mb_a_day)
    return figures


def play(options: argparse.Namespace, mesh: Mesh) -> dict[str, Any]:
    report: dict[str, Any] = {"archives": options.archives, "gateways": options.gateways, "copies": options.copies}
    start(mesh.archives, options.start_over)
    report["settled_s"] = mesh.seconds_until_all_archives("hear each other", ("holders", "live"), options.archives)
    if options.copies:
        mesh.laptop.must("copies", options.copies, "--yes")
    start([*mesh.gateways, mesh.laptop] if options.laptop else mesh.gateways)
    side_by_side(lambda gateway: gateway.must("put", "--wait", "--name", "first", "-", send=b"1"), mesh.gateways, 4)
    time.sleep(10)
    report["idle"] = measure(mesh, 0, options.seconds)
    report["writing"] = measure(mesh, options.writes_per_s, options.seconds)
    objects = mesh.written + len(mesh.gateways)
    report["converged_s"] = mesh.seconds_until_all_archives("know every object", ("objects", "known"), objects)
    report["archive_mib"] = round(max(peak_rss_mib(archive) for archive in mesh.archives))
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--archives", type=int, default=30)
    parser.add_argument("--gateways", type=int, default=20, help="with few, several writes of each share a message")
    parser.add_argument("--copies", type=int, help="have each archive keep a share")
    parser.add_argument("--writes-per-s", type=float, default=11)
    parser.add_argument("--seconds", type=float, default=20, help="of each of the two spells")
    parser.add_argument("--start-over", type=float, default=0, help="seconds over which to start the archives")
    parser.add_argument("--laptop", action="store_true", help="also run a laptop, and say what it receives")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/blindmesh")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", *sys.orig_argv, "--inside"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        print(json.dumps(play(options, Mesh(options, folder, cleanup))))


if __name__ == "__main__":
    main()
