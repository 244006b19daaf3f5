#!/usr/bin/env python3
"""Times `get -r` of many small files on a new laptop, beside `tar -x` and one `sync` of the same files.

    cargo build --release --workspace --bins
    testing/drivers/many_files.py --files 100000

Everything is on loopback, and on the disk of --workdir. Both must give the same bytes. It prints a line of JSON.
"""

import argparse
import json
import os
import random
import resource
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from common.node import Node, admit, free_ports, write_tar
from common.steps import exit_on_sigterm
from common.usage import cpu_s


def build(settings: argparse.Namespace, root: Path, running: ExitStack) -> tuple[Node, dict[str, bytes]]:
    """Returns a running laptop that has read nothing, and the files."""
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
    names = (f"{number % settings.folders:04}/{number:06}.dat" for number in range(settings.files))
    files = {name: dice.randbytes(dice.randrange(50, 2000)) for name in names}
    with open(root / "files.tar", "wb") as tar:
        write_tar(tar, files.items())
    with open(root / "files.tar", "rb") as tar:
        gauge.output("put", "--tar", "-", stdin=tar)
    gauge.output("sync", "--timeout", "1h")
    admin.start(root / "admin.log")
    running.callback(admin.stop)
    return admin, files


def timed(*commands: list[str]) -> tuple[float, float]:
    """The seconds that they take in turn, and those of processor time."""
    os.sync()
    began, spent = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    for command in commands:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return round(time.monotonic() - began, 2), round(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - spent, 2)


def main() -> None:
    exit_on_sigterm(1)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workdir", type=Path)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--folders", type=int, default=100)
    settings = parser.parse_args()
    with ExitStack() as running:
        root = Path(running.enter_context(tempfile.TemporaryDirectory(dir=settings.workdir)))
        laptop, files = build(settings, root, running)
        (plain := root / "plain").mkdir()
        tar_s, tar_cpu_s = timed(["tar", "-xf", f"{root}/files.tar", "-C", str(plain)], ["sync"])
        get = laptop.command("get", "-r", "gauge/", "-o", root / "copy")
        get_s, get_cpu_s = timed(get, ["sync"])
        node_cpu_s, (again_s, _) = round(cpu_s([laptop]), 2), timed(get)
        if any((root / "copy/gauge" / name).read_bytes() != data for name, data in files.items()):
            raise SystemExit("a copy is wrong")
        cpu = {"tar": tar_cpu_s, "command": get_cpu_s, "node": node_cpu_s}
        times = {"tar_s": tar_s, "get_s": get_s, "unchanged_s": again_s, "over_tar": round(get_s / tar_s, 2)}
        print(json.dumps({"files": settings.files, "cpu_s": cpu, **times}))


if __name__ == "__main__":
    main()
