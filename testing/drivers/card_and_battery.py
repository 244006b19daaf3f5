#!/usr/bin/env python3
"""Measures what a gateway costs its card and its battery: the writes and fsyncs of one watched row, and its wakes while idle.

    testing/drivers/card_and_battery.py target/release/blindmesh --workdir /var/tmp

It needs strace, and a --workdir on a real disk, since Linux counts no writes to tmpfs. A wake is counted each time that any of
the process's threads goes to sleep.
"""

import argparse
import re
import subprocess
import time
from pathlib import Path

from common.node import end
from common.small_mesh import small_mesh
from common.waiting import side_by_side

ROW = b"2027-01-04 12:00:00,%079d\n"


def number_in(path, name):
    return int(re.search(rf"^{name}:\s+(\d+)", path.read_text(), re.MULTILINE)[1])


def start(gateway, *flags):
    gateway.start(gateway.folder.with_suffix(".log"), *flags)
    gateway.sync(60)
    return Path(f"/proc/{gateway.process.pid}")


def logger_of(gateway):
    folder = gateway.folder.with_name("logger")
    folder.mkdir()
    (folder / "level.csv").write_bytes(ROW % 0)
    return folder


def cost_of_a_row(settings, what, pause_s, *flags):
    with small_mesh(settings.program, settings.workdir) as (_, gateway, _):
        logger, calls = logger_of(gateway), gateway.folder.with_name("calls")
        process = start(gateway, "--watch", logger, *flags)
        # Until then, rows would be held behind the first.
        time.sleep(60)
        trace = ["strace", "-qfy", "-e", "trace=fsync,fdatasync,syncfs,sync_file_range", "-o", calls]
        tracer = subprocess.Popen([*trace, "-p", process.name])
        before = number_in(process / "io", "write_bytes")
        rows = settings.seconds // pause_s
        for row in range(rows):
            with open(logger / "level.csv", "ab") as file:
                file.write(ROW % row)
            time.sleep(pause_s)
        written = number_in(process / "io", "write_bytes") - before
        end(tracer)
        fsyncs = len(re.findall(r"sync\w*\(", calls.read_text()))
        return f"{what}: {written / rows / 1000:.1f} kB and {fsyncs / rows:.2f} fsyncs each, over {rows} rows"


def wakes_while_idle(settings, what, watches):
    with small_mesh(settings.program, settings.workdir) as (_, gateway, _):
        process = start(gateway, *(["--watch", logger_of(gateway)] if watches else []))
        time.sleep(settings.settle)
        # A thread that ends takes its count with it, so each is read often.
        first = {status: number_in(status, "voluntary_ctxt_switches") for status in process.glob("task/*/status")}
        last = dict(first)
        for _ in range(settings.seconds):
            time.sleep(1)
            last |= {status: number_in(status, "voluntary_ctxt_switches") for status in process.glob("task/*/status")}
        wakes = sum(last.values()) - sum(first.values())
        return f"{what}: {wakes} wakes in {settings.seconds} s, which is {5 * wakes / settings.seconds:.2f} in five seconds"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--workdir", type=Path)
    parser.add_argument("--seconds", type=int, default=240, help="how long to measure for")
    parser.add_argument("--settle", type=int, default=60, help="how long after its last save a gateway counts as idle")
    settings = parser.parse_args()
    cases = [
        (cost_of_a_row, "A row every 6 s", 6),
        (cost_of_a_row, "A row every 6 s, each sent at once", 6, "--watch-gather-for", "0s"),
        (cost_of_a_row, "A row every 30 s", 30),
        (cost_of_a_row, "A row every 60 s", 60),
        (wakes_while_idle, "Idle", False),
        (wakes_while_idle, "Idle, with --watch", True),
    ]
    print(*side_by_side(lambda case: case[0](settings, *case[1:]), cases), sep="\n")


if __name__ == "__main__":
    main()
