#!/usr/bin/env python3
"""Times a DuckDB query over thousands of small files: through `rows`, our S3 and fsspec, and beside `rclone serve s3`.

    cargo build --release --workspace --bins
    .venv/bin/python testing/drivers/queries.py --rclone PATH

Everything is on loopback. Each way gets a new laptop or server, and runs the query twice, each time in a new DuckDB.
It prints a line of JSON for each, and last the medians of `rows` beside those of rclone.
`rclone serve s3` needs rclone 1.65 or later, and is left out unless that is given.
"""

import argparse
import datetime
import importlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from typing import Any

from common.node import Node, admit, end, free_ports
from common.steps import exit_on_sigterm
from common.usage import cpu_s
from common.waiting import wait_until

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
blindmesh, duckdb, httpfs = map(importlib.import_module, ["blindmesh", "duckdb", "duckdb_extension_httpfs"])
# No way is timed while its libraries load.
importlib.import_module("pyarrow.dataset")

FIRST_DAY = datetime.date(2026, 1, 1)
# With the columns given, the time is that of reading the files, and not of guessing at each one's.
QUERY = """SELECT count(*), sum(level) FROM read_csv(?, header = true, auto_detect = false,
    columns = {day: 'DATE', number: 'INTEGER', level: 'INTEGER', volts: 'DOUBLE'})"""


class Queries:
    def __init__(self, settings: argparse.Namespace, running: ExitStack) -> None:
        self.settings, self.running, self.ports = settings, running, free_ports()
        self.root = Path(running.enter_context(tempfile.TemporaryDirectory(dir=settings.workdir)))
        self.admin, self.plain = self.node("admin"), self.root / "plain/blindmesh"
        self.expected = (0, 0)
        self.seconds: dict[str, list[list[float]]] = {}

    def node(self, name: str) -> Node:
        return Node(self.settings.programs / "blindmesh", self.root / name)

    def start(self, node: Node, *flags: str) -> None:
        node.output("join", self.root / "ticket")
        node.start(self.root / f"{node.name}.log", *flags)
        self.running.callback(node.stop)

    def build(self) -> None:
        archives = [(self.node(f"archive-{n}"), ["--address", f"127.0.0.1:{next(self.ports)}"]) for n in range(3)]
        gateways = [self.node(f"gauge-{n:03}") for n in range(self.settings.gateways)]
        self.admin.output("init", "--name", "admin")
        admit(self.admin, "archive", archives, self.root / "ticket")
        admit(self.admin, "gateway", [(it, []) for it in gateways], self.root / "ticket")
        for archive, _ in archives:
            self.start(archive, "--uplink", "10000mbit")
        for gateway in gateways:
            for day in range(self.settings.days):
                self.write_day(gateway.name, FIRST_DAY + datetime.timedelta(day))
            gateway.output("join", self.root / "ticket")
            gateway.output("put", "--wait", *(self.plain / gateway.name).iterdir())

    def write_day(self, station: str, day: datetime.date) -> None:
        dice, path = random.Random(f"{station} {day}"), self.plain / station / f"{day:%Y/%m/%d}.csv"
        levels = [dice.randrange(5000) for _ in range(self.settings.rows)]
        rows = (f"{day},{number},{level},{dice.uniform(11, 14):.2f}\n" for number, level in enumerate(levels))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("day,number,level,volts\n" + "".join(rows))
        self.expected = (self.expected[0] + len(levels), self.expected[1] + sum(levels))

    def time(self, way: str, top: str, prepare: Callable[[Any], object], laptops: list[Node]) -> None:
        seconds, spent = [], [cpu_s(laptops)]
        for _ in range(2):
            config = {"autoinstall_known_extensions": False, "threads": self.settings.threads}
            with duckdb.connect(config=config) as database:
                prepare(database)
                began = time.monotonic()
                found = database.execute(QUERY, [f"{top}gauge-*/**/*.csv"]).fetchall()
                seconds.append(round(time.monotonic() - began, 2))
            spent.append(cpu_s(laptops))
            if found != [self.expected]:
                raise SystemExit(f"{way} gave {found}, and not {self.expected}")
        self.report(way, seconds, spent)

    def report(self, way: str, seconds: list[float], spent: list[float]) -> None:
        self.seconds.setdefault(way, []).append(seconds)
        laptop_cpu_s = [round(spent[n + 1] - spent[n], 2) for n in range(2)]
        print(json.dumps({"way": way, "seconds": seconds, "laptop_cpu_s": laptop_cpu_s}), flush=True)

    def time_bucket(self, way: str, port: int, keys: tuple[str, str], laptops: list[Node]) -> None:
        def prepare(database: Any) -> None:
            database.load_extension(str(next(Path(httpfs.__path__[0]).rglob("*.duckdb_extension"))))
            where = f"ENDPOINT '127.0.0.1:{port}', URL_STYLE 'path', USE_SSL false"
            database.sql(f"CREATE SECRET (TYPE s3, KEY_ID '{keys[0]}', SECRET '{keys[1]}', {where})")

        self.time(way, "s3://blindmesh/", prepare, laptops)

    def new_laptop(self, *flags: str) -> Node:
        laptop = self.node(f"laptop-{time.time_ns()}")
        admit(self.admin, "analyst", [(laptop, [])], self.root / "ticket")
        self.start(laptop, *flags)
        laptop.output("sync")
        return laptop

    def disk(self) -> None:
        self.time("disk", f"{self.plain}/", lambda _: None, [])

    def rclone(self) -> None:
        port = next(self.ports)
        words = ["serve", "s3", "--quiet", "--config", "", "--auth-key", "key,secret", "--addr", f"127.0.0.1:{port}"]
        self.running.callback(end, subprocess.Popen([self.settings.rclone, *words, self.plain.parent]))
        wait_until("rclone to listen", lambda: is_listening(port))
        self.time_bucket("rclone", port, ("key", "secret"), [])

    def s3(self) -> None:
        port = next(self.ports)
        laptop = self.new_laptop("--s3", str(port))
        keys = laptop.lines("s3-credentials")[0]
        self.time_bucket("s3", port, (keys["access_key"], keys["secret_key"]), [laptop])
        laptop.stop()

    def fsspec(self) -> None:
        laptop = self.new_laptop()
        mesh = blindmesh.FileSystem(laptop.folder)
        self.time("fsspec", "blindmesh://", lambda database: database.register_filesystem(mesh), [laptop])
        laptop.stop()

    def rows(self) -> None:
        laptop, seconds = self.new_laptop(), []
        spent = [cpu_s([laptop])]
        for _ in range(2):
            with duckdb.connect(config={"threads": self.settings.threads}) as database:
                began = time.monotonic()
                database.register("readings", blindmesh.rows("gauge-*/**/*.csv", columns=["level"], dir=laptop.folder))
                found = database.execute("SELECT count(*), sum(level) FROM readings").fetchall()
                seconds.append(round(time.monotonic() - began, 2))
            spent.append(cpu_s([laptop]))
            if found != [self.expected]:
                raise SystemExit(f"rows gave {found}, and not {self.expected}")
        self.report("rows", seconds, spent)
        laptop.stop()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workdir", type=Path)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--rclone", type=Path)
    parser.add_argument("--gateways", type=int, default=12)
    parser.add_argument("--days", type=int, default=332, help="each gateway has a file for each")
    parser.add_argument("--rows", type=int, default=96, help="of each file")
    parser.add_argument("--threads", type=int, default=8, help="DuckDB's")
    ways = ["disk", "rclone", "s3", "fsspec", "rows"]
    parser.add_argument("--ways", nargs="+", default=ways, choices=ways, help="in turn; one can be given several times")
    return parser.parse_args()


def main() -> None:
    exit_on_sigterm(1)
    settings = arguments()
    # The Python package looks for the program there.
    os.environ["PATH"] = f"{settings.programs.resolve()}{os.pathsep}{os.environ['PATH']}"
    with ExitStack() as running:
        queries = Queries(settings, running)
        queries.build()
        for way in settings.ways:
            if way != "rclone" or settings.rclone:
                getattr(queries, way)()
    if {"rclone", "rows"} <= queries.seconds.keys():
        peer, ours = (
            [round(median(it), 2) for it in zip(*queries.seconds[way], strict=True)] for way in ("rclone", "rows")
        )
        shares = {"first_share": round(ours[0] / peer[0], 2), "second_share": round(ours[1] / peer[1], 2)}
        print(json.dumps({"rclone_s": peer, "rows_s": ours, **shares, "targets": [0.5, 0.2]}))


if __name__ == "__main__":
    main()
