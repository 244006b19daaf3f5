#!/usr/bin/env python3
"""Builds a history of a row a minute from every gateway, each as its own batch, and times a new laptop.

    cargo build --release --workspace --bins --example backfill
    testing/drivers/long_history.py --workdir /var/tmp/history --gateways 420 --days 7

`backfill` writes what the gateways would have published into an archive's store, and two more archives share those
files. All that is measured is the unchanged program, through its command line. It prints a line of JSON for each step.
The mesh is kept in --workdir, and is used again by the next run.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from common.node import Node, admit, free_ports
from common.shaper import Shaper
from common.steps import exit_on_sigterm
from common.usage import cpu_s, disk_mib, evict_from_cache
from common.waiting import wait_until

DAY_S, ROWS_A_DAY = 86_400, 1_440
ROUND_TRIP_S, BITS_PER_S = 0.05, 20_000_000

Figures = dict[str, Any]


class History:
    def __init__(self, settings: argparse.Namespace) -> None:
        self.settings, self.root = settings, settings.workdir
        self.program = settings.programs / "blindmesh"
        self.admin = self.node("admin")
        self.archives = [self.node(f"archive-{number}") for number in range(3)]
        self.gateways = [self.node(f"gauge-{number:05}") for number in range(settings.gateways)]
        self.objects = settings.gateways * settings.days * ROWS_A_DAY

    def node(self, name: str) -> Node:
        return Node(self.program, self.root / name)

    def build(self) -> None:
        self.root.mkdir(parents=True)
        mesh = self.admin.lines("init", "--name", "admin")[0]["mesh"]
        addresses = [["--address", f"127.0.0.1:{port}"] for port, _ in zip(free_ports(), self.archives, strict=False)]
        admit(self.admin, "gateway", [(it, []) for it in self.gateways], self.root / "ticket")
        admit(self.admin, "archive", list(zip(self.archives, addresses, strict=True)), self.root / "ticket")
        with ExitStack() as running:
            for archive in self.archives:
                archive.output("join", self.root / "ticket")
                self.start(archive, running)
            self.admin.output("sync")

        first, start_s = self.archives[0], (int(time.time()) // DAY_S - self.settings.days) * DAY_S
        rows = self.settings.days * ROWS_A_DAY
        words = ["--mesh", mesh, "--archive", first.folder, "--start-s", start_s, "--rows", rows]
        words += ["--rows-a-batch", self.settings.rows_a_batch, *(it.folder for it in self.gateways)]
        subprocess.run([self.settings.programs / "examples/backfill", *map(str, words)], check=True)
        finished = {str(path) for path in sorted((first.folder / "data/segments").iterdir())[:-1]}

        def share(source: str, to: str) -> None:
            (os.link if source in finished else shutil.copy2)(source, to)

        for archive in self.archives[1:]:
            shutil.rmtree(archive.folder / "data")
            shutil.copytree(first.folder / "data", archive.folder / "data", copy_function=share)
        last_day = time.gmtime(start_s + (self.settings.days - 1) * DAY_S)
        (self.root / "last-day").write_text(time.strftime("%Y/%m/%d", last_day))

    def start(self, node: Node, running: ExitStack, *flags: str) -> None:
        node.start(self.root / f"{node.name}.log", *flags, poll_s=0.02)
        running.callback(node.stop)

    def start_archives(self, running: ExitStack) -> None:
        for archive in self.archives:
            self.start(archive, running, "--uplink", "10000mbit")
        for archive in self.archives:
            if archive.lines("sync", "--timeout", "1h")[0]["objects"]["held"] != self.objects:
                raise SystemExit(f"{self.root} has a history of another size")

    def new_laptop(self, running: ExitStack) -> Node:
        laptop = self.node(f"laptop-{time.time_ns()}")
        admit(self.admin, "analyst", [(laptop, [])], self.root / "ticket")
        laptop.output("join", self.root / "ticket")
        running.callback(shutil.rmtree, laptop.folder)
        return laptop

    def first_reads(self, flags: list[str]) -> Iterator[Figures]:
        """The time is that of each step. The rest is all that the laptop has cost since it started."""
        day = (self.root / "last-day").read_text()
        with ExitStack() as running:
            laptop = self.new_laptop(running)
            if self.settings.cold:
                for archive in self.archives:
                    evict_from_cache(archive)
            began = time.monotonic()
            self.start(laptop, running, *flags)
            for step, words, lines in [
                ("first get", ["get", f"{self.gateways[0].name}/{day}.csv"], ROWS_A_DAY),
                ("get of another station", ["get", f"{self.gateways[-1].name}/{day}.csv"], ROWS_A_DAY),
                ("sync", ["sync", "--json", "--timeout", "24h"], 1),
            ]:
                output = laptop.output(*words)
                took_s, status = time.monotonic() - began, laptop.status()
                if output.count(b"\n") != lines:
                    raise SystemExit(f"the {step} gave something else")
                yield {
                    "step": step,
                    "seconds": round(took_s, 2),
                    "received_mb": round(status["link"]["received"] / 1e6, 2),
                    "disk_mib": round(disk_mib(laptop), 1),
                    "cpu_s": round(cpu_s([laptop]), 2),
                }
                began = time.monotonic()
            wait_until("it to know of every object", lambda: laptop.status()["objects"]["known"] == self.objects)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workdir", type=Path, required=True)
    parser.add_argument("--gateways", type=int, default=420)
    parser.add_argument("--days", type=int, default=1)
    parser.add_argument("--rows-a-batch", type=int, default=1)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--keep", nargs="+", default=["own"], choices=["own", "catalog"], help="of each laptop in turn")
    parser.add_argument("--loopback", action="store_true", help="do not put the laptop behind 20 Mbit/s and 50 ms")
    parser.add_argument("--cold", action="store_true", help="drop the archives' files from the cache first")
    return parser.parse_args()


def main() -> None:
    exit_on_sigterm(1)
    settings = arguments()
    history = History(settings)
    if not history.root.exists():
        history.build()
    with ExitStack() as running:
        history.start_archives(running)
        link = []
        if not settings.loopback:
            shaper = Shaper(settings.programs / "blindmesh-shaper", [(ROUND_TRIP_S, BITS_PER_S)])
            running.enter_context(closing(shaper)).up()
            link = ["--proxy", shaper.proxies[0]]
        for keep in settings.keep:
            for figures in history.first_reads(["--keep", keep, *link]):
                print(json.dumps({"objects": history.objects, "keep": keep, **figures}), flush=True)


if __name__ == "__main__":
    main()
