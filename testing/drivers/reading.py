#!/usr/bin/env python3
"""Times an analyst's reads at 50 ms from three archives, beside a plain S3 server behind the same delay.

Each read is checked against what was written, and is made by an analyst that has just been restarted, so that it has no key in
memory. The growing file is the worst case: a gateway with a link, so that every row is a batch of its own. The plain server is
`rclone serve s3` (1.65 or later), read by curl with 32 connections and no signatures, and with no listing first.

    cargo build --release --workspace && testing/drivers/reading.py --workdir /var/tmp/reading

The mesh is kept in --workdir, and used again by the next run. It takes six times --large.
"""

import argparse
import hashlib
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

from common import table
from common.node import Node, admit, end, free_ports
from common.shaper import Shaper
from common.steps import exit_on_sigterm
from common.usage import cpu_s, peak_rss_mib
from common.waiting import wait_until

RELEASE = Path(__file__).resolve().parents[2] / "target" / "release"
GROWING, SMALL, LARGE = "gauge/level.csv", "gauge/days/", "gauge/survey.bin"
MIB = 1 << 20


class Mesh:
    """Three archives, a gateway and an analyst; and under `plain`, all that they were given as ordinary files."""

    def __init__(self, settings, cleanup):
        self.settings, self.root, self.ports = settings, settings.workdir, free_ports()
        self.plain = self.root / "plain" / "blindmesh"
        self.archives = [Node(settings.blindmesh, self.root / f"archive-{number}") for number in range(3)]
        self.gateway, self.analyst = (Node(settings.blindmesh, self.root / name) for name in ["gauge", "ada"])
        self.shaper = cleanup.enter_context(closing(Shaper(settings.shaper, [(settings.rtt_ms / 1e3, settings.bits_per_s)])))
        self.shaper.up()
        self.s3_port = next(self.ports)
        for node in [*self.archives, self.gateway, self.analyst]:
            cleanup.callback(node.stop)

    def start(self, node, *flags):
        node.start(self.root / f"{node.name}.log", *flags)

    def prepare(self):
        is_new = not (self.root / "ready").exists()
        if is_new:
            self.root.mkdir(parents=True)
            self.enrol()
        for archive in self.archives:
            self.start(archive)
        if is_new:
            self.analyst.output("sync")
            self.write()
            (self.root / "ready").touch()

    def enrol(self):
        ticket = self.root / "ticket"
        self.analyst.output("init", "--name", self.analyst.name)
        archives = [(archive, ["--address", f"127.0.0.1:{next(self.ports)}"]) for archive in self.archives]
        for role, newcomers in [("archive", archives), ("gateway", [(self.gateway, [])])]:
            admit(self.analyst, role, newcomers, ticket)
            for node, _ in newcomers:
                node.output("join", ticket)

    def write(self):
        dice, logger = random.Random(0), self.root / "logger"
        (self.plain / SMALL).mkdir(parents=True)
        logger.mkdir()
        self.start(self.gateway, "--watch", logger, "--watch-interval", "1ms", "--watch-gather-for", "0s")
        self.log_rows(logger / Path(GROWING).name, dice)
        for number in range(self.settings.files):
            (self.plain / SMALL / f"{number:05}.csv").write_text("".join(row(dice, hour) for hour in range(24)))
        with open(self.plain / LARGE, "wb") as large:
            for _ in range(self.settings.large_mib):
                large.write(dice.randbytes(MIB))
        self.gateway.put_all((f"days/{path.name}", path.read_bytes()) for path in sorted((self.plain / SMALL).iterdir()))
        with open(self.plain / LARGE, "rb") as large:
            self.gateway.output("put", "--name", Path(LARGE).name, "-", stdin=large)
        self.gateway.output("sync")
        self.gateway.stop()
        shutil.rmtree(self.gateway.folder)

    def log_rows(self, path, dice):
        """Writes each row only once the one before it is replicated."""
        events = subprocess.Popen(self.gateway.command("events", "--json"), stdout=subprocess.PIPE)
        events.stdout.readline()
        with open(path, "w", buffering=1) as file:
            for number in range(self.settings.parts):
                file.write(row(dice, number))
                next(line for line in events.stdout if json.loads(line)["event"] == "replicated")
        end(events)
        shutil.copy(path, self.plain / GROWING)

    def restart_analyst(self):
        self.analyst.stop()
        self.start(self.analyst, "--proxy", self.shaper.proxies[0], "--s3", self.s3_port)
        self.analyst.output("sync")


def row(dice, number):
    stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(1_798_761_600 + 900 * number))
    return f"{stamp},{dice.uniform(0, 3):.4f},{dice.uniform(0, 90):.4f},{dice.uniform(0, 20):.3f},{dice.randrange(10**9):09},ok\n"


def digest(path):
    hasher = hashlib.sha256()
    for file in sorted(path.iterdir()) if path.is_dir() else [path]:
        with open(file, "rb") as stream:
            hasher.update(file.name.encode() + hashlib.file_digest(stream, "sha256").digest())
    return hasher.digest()


def fetching(name, command, fault=None):
    """A case that writes `name` under a folder. The fault is a signal, which one archive gets after a second."""

    def case(mesh):
        out, victim = mesh.root / "out", mesh.archives[0]
        shutil.rmtree(out, ignore_errors=True)
        (out / SMALL).mkdir(parents=True)
        timer = threading.Timer(1, victim.process.send_signal, [fault or 0])
        arguments, began = command(mesh, name, out), time.monotonic()
        timer.start()
        subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL if fault else None)
        seconds = time.monotonic() - began
        timer.cancel()
        if fault:
            victim.process.kill()
            victim.stop()
            mesh.start(victim)
        if digest(out / name) != digest(mesh.plain / name):
            raise RuntimeError(f"{name} was read wrongly")
        shutil.rmtree(out)
        return seconds

    return case


def get(mesh, name, out):
    return mesh.analyst.command("get", *(["-r", name, "-o", out] if name.endswith("/") else [name, "-o", out / name]))


def curl(mesh, name, out):
    names = [f"{name}{path.name}" for path in (mesh.plain / name).iterdir()] if name.endswith("/") else [name]
    config = mesh.root / "curl.conf"
    config.write_text("".join(f'url = "{mesh.plain_url}/blindmesh/{it}"\noutput = "{out / it}"\n' for it in names))
    through = ["--proxy", mesh.shaper.proxies[0], "--noproxy", ""]
    return ["curl", "--no-progress-meter", "--fail", "--parallel", "--parallel-max", "32", *through, "--config", config]


def duckdb_sum(mesh):
    import duckdb
    import duckdb_extension_httpfs

    database, keys = duckdb.connect(), mesh.analyst.lines("s3-credentials")[0]
    database.sql(f"LOAD '{next(Path(duckdb_extension_httpfs.__file__).parent.rglob('*.duckdb_extension'))}'")
    database.sql(f"""CREATE SECRET (TYPE s3, KEY_ID '{keys["access_key"]}', SECRET '{keys["secret_key"]}',
        ENDPOINT '127.0.0.1:{mesh.s3_port}', URL_STYLE 'path', USE_SSL false)""")
    query, began = "SELECT count(*), sum(column4::BIGINT) FROM read_csv('{}', header = false)", time.monotonic()
    answer = database.sql(query.format(f"s3://blindmesh/{GROWING}")).fetchall()
    seconds = time.monotonic() - began
    if answer != database.sql(query.format(mesh.plain / GROWING)).fetchall():
        raise RuntimeError("DuckDB was given wrong rows")
    return seconds


CASES = {
    "parts": fetching(GROWING, get),
    "parts-duckdb": duckdb_sum,
    "parts-plain": fetching(GROWING, curl),
    "files": fetching(SMALL, get),
    "files-plain": fetching(SMALL, curl),
    "large": fetching(LARGE, get),
    "large-archive-freezes": fetching(LARGE, get, signal.SIGSTOP),
    "large-archive-dies": fetching(LARGE, get, signal.SIGKILL),
    "large-plain": fetching(LARGE, curl),
}


def serve_plain(mesh, cleanup):
    address = f"127.0.0.1:{next(mesh.ports)}"
    command = [mesh.settings.rclone, "serve", "s3", "--addr", address, "--etag-hash=", "--quiet", mesh.plain.parent]
    cleanup.callback(end, subprocess.Popen(command))
    mesh.plain_url = f"http://{address}"
    probe = ["curl", "--silent", "--fail", "--head", "--noproxy", "*", f"{mesh.plain_url}/blindmesh/{GROWING}"]
    wait_until("the plain server", lambda: subprocess.run(probe, capture_output=True).returncode == 0, seconds=30)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--workdir", type=lambda path: Path(path).resolve(), required=True)
    parser.add_argument("--csv", default="reading.csv", help="where each result is added")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--parts", type=int, default=17_500)
    parser.add_argument("--files", type=int, default=21_900)
    parser.add_argument("--large", dest="large_mib", type=int, default=1024, metavar="MIB")
    parser.add_argument("--rtt-ms", type=float, default=50)
    parser.add_argument("--bits-per-s", type=int, default=0, help="the analyst's link; no limit by default")
    parser.add_argument("--blindmesh", default=RELEASE / "blindmesh")
    parser.add_argument("--shaper", default=RELEASE / "blindmesh-shaper")
    parser.add_argument("--rclone", default="rclone")
    settings = parser.parse_args()
    exit_on_sigterm(1)
    with ExitStack() as cleanup:
        mesh = Mesh(settings, cleanup)
        mesh.prepare()
        if any(name.endswith("-plain") for name in settings.cases):
            serve_plain(mesh, cleanup)
        for name in settings.cases * settings.repeats:
            mesh.restart_analyst()
            cpu, carried = cpu_s([mesh.analyst]), sum(mesh.shaper.carried())
            seconds = CASES[name](mesh)
            costs = dict(link_mib=(sum(mesh.shaper.carried()) - carried) / MIB, cpu_s=cpu_s([mesh.analyst]) - cpu)
            table.append(settings.csv, dict(case=name, seconds=seconds, **costs, peak_mib=peak_rss_mib(mesh.analyst)))


if __name__ == "__main__":
    main()
