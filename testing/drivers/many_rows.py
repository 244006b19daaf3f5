#!/usr/bin/env python3
"""Times `blindmesh rows` on one station's many rows, and measures its memory.

    cargo build --release --workspace --bins
    .venv/bin/python testing/drivers/many_rows.py --days 1158     # a row each second, so a hundred million

Everything is on loopback. It reads the whole table, and then one hour of it, and prints a line of JSON for each.
It fails if a row is missing or comes twice.
"""

import argparse
import datetime
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from common.node import Node, admit, free_ports
from common.steps import exit_on_sigterm
from common.usage import peak_rss_mib
from common.waiting import side_by_side

FIRST_DAY = datetime.date(2023, 1, 1)
DAY_S = 86_400
FILES_AT_ONCE, PUTS_AT_ONCE = 10, 4
DUCKDB = """
import duckdb
database = duckdb.connect(config={"memory_limit": "512MiB", "threads": 8})
database.sql("SET enable_progress_bar = false")
query = "COPY (SELECT DISTINCT * FROM read_csv('*.csv') ORDER BY time) TO 'table' (FORMAT csv)"
print(*database.execute(query).fetchone())
"""


def build(settings: argparse.Namespace, root: Path, running: ExitStack) -> Node:
    """Returns the laptop. The first day is saved twice, under two names."""
    machines = ["admin", "gauge", "archive-0", "archive-1", "archive-2"]
    admin, gauge, *archives = (Node(settings.programs / "blindmesh", root / it) for it in machines)
    ports, ticket, dice = free_ports(), root / "ticket", random.Random(0)
    admin.output("init", "--name", "admin")
    admit(admin, "archive", [(it, ["--address", f"127.0.0.1:{next(ports)}"]) for it in archives], ticket)
    admit(admin, "gateway", [(gauge, [])], ticket)
    for node in [gauge, *archives]:
        node.output("join", ticket)
    for archive in archives:
        archive.start(root / f"{archive.name}.log", "--uplink", "10000mbit")
        running.callback(archive.stop)
    clocks = (f"{s // 3600:02}:{s // 60 % 60:02}:{s % 60:02}" for s in range(DAY_S))
    rows = (f"DAY {it},{dice.uniform(1, 2):.3f},{dice.uniform(12, 13):.1f}\n" for it in clocks)
    text = "time,level,volts\n" + "".join(rows)
    days = [str(FIRST_DAY + datetime.timedelta(number)) for number in range(settings.days)]
    names = [(f"{day}.csv", day) for day in days] + [("copy.csv", days[0])]
    gauge.start(root / "gauge.log")
    running.callback(gauge.stop)

    def save(first: int) -> None:
        gauge.put_all((name, text.replace("DAY", day).encode()) for name, day in names[first : first + FILES_AT_ONCE])

    # Packing the rows takes several times as long as reading them.
    side_by_side(save, range(0, len(names), FILES_AT_ONCE), PUTS_AT_ONCE)
    gauge.output("sync", "--timeout", "1h")
    for name, day in names * settings.duckdb:
        (root / name).write_text(text.replace("DAY", day))
    admin.start(root / "admin.log")
    running.callback(admin.stop)
    return admin


def measure(laptop: Node, expected: int, *flags: str) -> None:
    began, lines = time.monotonic(), 0
    with subprocess.Popen(laptop.command("rows", "gauge/", *flags), stdout=subprocess.PIPE) as command:
        assert command.stdout
        while chunk := command.stdout.read(1 << 20):
            lines += chunk.count(b"\n")
        _, status, usage = os.wait4(command.pid, 0)
    if status != 0 or lines != expected + 1:
        raise SystemExit(f"it gave {lines - 1} rows, and not {expected}, and ended with {status}")
    spent = {"seconds": round(time.monotonic() - began, 2), "cpu_s": round(usage.ru_utime + usage.ru_stime, 2)}
    peaks = {"command_mib": usage.ru_maxrss >> 10, "node_mib": round(peak_rss_mib(laptop))}
    print(json.dumps({"rows": expected, **spent, **peaks}), flush=True)


def measure_duckdb(root: Path, expected: int) -> None:
    """It reads the same files from the disk, and is told to keep within the same memory."""
    began = time.monotonic()
    with subprocess.Popen([sys.executable, "-c", DUCKDB], cwd=root, stdout=subprocess.PIPE) as peer:
        assert peer.stdout
        printed = peer.stdout.read()
        _, _, usage = os.wait4(peer.pid, 0)
    spent = {"seconds": round(time.monotonic() - began, 2), "cpu_s": round(usage.ru_utime + usage.ru_stime, 2)}
    is_right = printed.strip() == str(expected).encode()
    print(json.dumps({"peer": "duckdb", "is_right": is_right, **spent, "mib": usage.ru_maxrss >> 10}), flush=True)


def main() -> None:
    exit_on_sigterm(1)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workdir", type=Path)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--days", type=int, default=116)
    parser.add_argument("--duckdb", action="store_true", help="also have that make the table, from files on the disk")
    settings = parser.parse_args()
    with ExitStack() as running:
        root = Path(running.enter_context(tempfile.TemporaryDirectory(dir=settings.workdir)))
        began = time.monotonic()
        laptop = build(settings, root, running)
        print(json.dumps({"saved_in_seconds": round(time.monotonic() - began, 2)}), flush=True)
        if settings.duckdb:
            measure_duckdb(root, settings.days * DAY_S)
        measure(laptop, settings.days * DAY_S)
        measure(laptop, 3600, "--since", f"{FIRST_DAY}T10:00", "--until", f"{FIRST_DAY}T11:00")


if __name__ == "__main__":
    main()
