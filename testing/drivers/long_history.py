#!/usr/bin/env python3
"""Builds a history of a row a minute from every gateway, each as its own batch, and times a new laptop.

    cargo build --release --workspace --bins --example backfill
    testing/drivers/long_history.py --workdir /var/tmp/history --gateways 420 --days 7
    testing/drivers/long_history.py --workdir /var/tmp/fleet --gateways 10000 --rows-of-last-day 48 \\
        --steps tail stations --again-after-s 60

`backfill` writes what the gateways would have published into an archive's store, and two more archives share those
files. All that is measured is the unchanged program, through its command line. It prints a line of JSON for each step.
The step `week` asks `rows` for one in the middle. Its peer is `week-by-name`, which knows the seven files' names.
The mesh is kept in --workdir, and is used again by the next run.
"""

import argparse
import calendar
import json
import os
import shutil
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from common.node import Node, admit, free_ports
from common.shaper import Shaper
from common.steps import exit_on_sigterm
from common.usage import cpu_s, disk_mib, evict_from_cache, peak_rss_mib
from common.waiting import wait_until

DAY_S, ROWS_A_DAY, ROW_BYTES = 86_400, 1_440, 60
ROUND_TRIP_S, BITS_PER_S = 0.05, 20_000_000

Figures = dict[str, Any]


class History:
    def __init__(self, settings: argparse.Namespace) -> None:
        self.settings, self.root = settings, settings.workdir
        self.program = settings.programs / "blindmesh"
        self.admin = self.node("admin")
        self.archives = [self.node(f"archive-{number}") for number in range(3)]
        self.gateways = [self.node(f"gauge-{number:05}") for number in range(settings.gateways)]
        self.rows = (settings.days - 1) * ROWS_A_DAY + settings.rows_of_last_day
        self.objects = settings.gateways * self.rows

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
        words = ["--mesh", mesh, "--archive", first.folder, "--start-s", start_s, "--rows", self.rows]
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
            if archive.lines("sync", "--timeout", "1h")[0]["objects"]["held"] < self.objects:
                raise SystemExit(f"{self.root} has a history of another size")

    def new_laptop(self, running: ExitStack) -> Node:
        laptop = self.node(f"laptop-{time.time_ns()}")
        admit(self.admin, "analyst", [(laptop, [])], self.root / "ticket")
        laptop.output("join", self.root / "ticket")
        running.callback(shutil.rmtree, laptop.folder)
        return laptop

    def keep_library(self) -> Figures:
        with ExitStack() as running:
            self.admin.output("librarian", "appoint", self.admin.name)
            began, before_mib = time.monotonic(), disk_mib(self.archives[0])
            self.start(self.admin, running)
            added = self.admin.lines("librarian", "update")[0]["added"]
            grown_mib = round(disk_mib(self.archives[0]) - before_mib, 1)
            return {"step": "librarian", "added": added, "archive_grew_mib": grown_mib, **cost(self.admin, began)}

    def steps(self) -> dict[str, tuple[list[str], int]]:
        """Each with its command, and how many lines that must print."""
        day, station = (self.root / "last-day").read_text(), self.gateways[0].name
        last_s = calendar.timegm(time.strptime(day, "%Y/%m/%d"))
        first_day = time.strftime("%Y/%m/%d", time.gmtime(last_s - (self.settings.days - 1) * DAY_S))
        week = [
            time.strftime("%Y/%m/%d", time.gmtime(last_s - (self.settings.days // 2 - n) * DAY_S)) for n in range(7)
        ]
        since, until, shared = week[0].replace("/", "-"), week[-1].replace("/", "-"), os.path.commonprefix(week)
        names = f"{station}/{shared}{{{','.join(it.removeprefix(shared) for it in week)}}}.csv"
        return {
            "week": (["rows", "--json", f"{station}/", "--since", since, "--until", until], 7 * ROWS_A_DAY),
            "week-by-name": (["get", "-r", "--json", names, "-o", str(self.root / "mirror")], 7),
            "get": (["get", f"{station}/{day}.csv"], self.settings.rows_of_last_day),
            "stations": (["ls", "--shallow", "--json"], len(self.gateways)),
            "tail": (["tail", "-n", "1", f"gauge-*/{day}.csv"], len(self.gateways)),
            "sync": (["sync", "--json", "--timeout", "24h"], 1),
            "oldest": (["get", f"{station}/{first_day}.csv"], ROWS_A_DAY),
            "ls": (["ls", "--names", "--json", f"{station}/"], self.settings.days),
            "mirror": (["get", "-r", "--json", f"{station}/", "-o", str(self.root / "mirror")], self.settings.days),
            "since": (["ls", "--names", "--json", "--since", f"{day.replace('/', '-')}T23:00"], len(self.gateways)),
        }

    def first_read(self, step: str, flags: list[str]) -> Figures:
        """All that a new laptop costs, from its start until it has done one thing."""
        words, lines = self.steps()[step]
        with ExitStack() as running:
            laptop = self.new_laptop(running)
            running.callback(shutil.rmtree, self.root / "mirror", ignore_errors=True)
            if self.settings.cold:
                for archive in self.archives:
                    evict_from_cache(archive)
            began = time.monotonic()
            self.start(laptop, running, *flags)
            check(laptop, words, lines)
            figures = {"step": step, **cost(laptop, began), "peak_mib": round(peak_rss_mib(laptop))}
            if self.settings.again_after_s is not None:
                time.sleep(self.settings.again_after_s)
                before, began = cost(laptop, began) | {"seconds": 0}, time.monotonic()
                check(laptop, words, lines)
                figures["again"] = {key: round(now - before[key], 2) for key, now in cost(laptop, began).items()}
            if step.startswith("week"):
                figures["times_the_weeks_bytes"] = round(figures["received_mb"] * 1e6 / (7 * ROWS_A_DAY * ROW_BYTES), 2)
            wait_until("it to know of every object", lambda: laptop.status()["objects"]["known"] >= self.objects)
            return figures


def check(laptop: Node, words: list[str], lines: int) -> None:
    if laptop.output(*words).count(b"\n") != lines:
        raise SystemExit(f"`{' '.join(words)}` gave something else")


def cost(node: Node, began: float) -> Figures:
    return {
        "seconds": round(time.monotonic() - began, 2),
        "received_mb": round(node.status()["link"]["received"] / 1e6, 2),
        "disk_mib": round(disk_mib(node), 1),
        "cpu_s": round(cpu_s([node]), 2),
    }


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workdir", type=Path, required=True)
    parser.add_argument("--gateways", type=int, default=420)
    parser.add_argument("--days", type=int, default=1)
    parser.add_argument("--rows-of-last-day", type=int, default=ROWS_A_DAY)
    parser.add_argument("--again-after-s", type=float, help="repeat each step on the running laptop, after this pause")
    parser.add_argument("--rows-a-batch", type=int, default=1)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--keep", nargs="+", default=["own"], choices=["own", "catalog"], help="of each laptop in turn")
    steps = ["get", "tail", "sync", "oldest", "ls", "mirror", "since", "week-by-name", "week", "stations"]
    parser.add_argument("--steps", nargs="+", default=steps[:3], choices=steps, help="each on a new laptop")
    parser.add_argument("--librarian", action="store_true", help="first have one keep manifests, which then stay")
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
        if settings.librarian:
            print(json.dumps(history.keep_library()), flush=True)
        link = []
        if not settings.loopback:
            shaper = Shaper(settings.programs / "blindmesh-shaper", [(ROUND_TRIP_S, BITS_PER_S)])
            running.enter_context(closing(shaper)).up()
            link = ["--proxy", shaper.proxies[0]]
        for keep in settings.keep:
            for step in settings.steps:
                figures = history.first_read(step, ["--keep", keep, *link])
                print(json.dumps({"objects": history.objects, "keep": keep, **figures}), flush=True)


if __name__ == "__main__":
    main()
