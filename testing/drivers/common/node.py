"""One blindmesh machine, driven only through its command line (docs/INTERFACE.md)."""

import io
import json
import os
import random
import socket
import subprocess
import tarfile
import tempfile
from contextlib import suppress
from pathlib import Path

from .waiting import side_by_side, wait_until

START_TIMEOUT_S = 600
STOP_TIMEOUT_S = 30


class CommandFailed(RuntimeError):
    pass


class Node:
    def __init__(self, binary, folder):
        self.binary = binary
        self.folder = Path(folder)
        self.name = self.folder.name
        self.process = None

    def command(self, *arguments):
        return [str(word) for word in (self.binary, "--dir", self.folder, *arguments)]

    def output(self, *arguments, stdin=subprocess.DEVNULL, accept=(0,)):
        done = subprocess.run(self.command(*arguments), stdin=stdin, capture_output=True)
        if done.returncode not in accept:
            complaint = done.stderr.decode(errors="replace").strip()
            raise CommandFailed(f"{self.name}: {arguments[0]} exited with {done.returncode}: {complaint}")
        return done.stdout

    def lines(self, *arguments, **options):
        return [json.loads(line) for line in self.output(*arguments, "--json", **options).splitlines()]

    def status(self):
        return self.lines("status")[0]

    def sync(self, timeout_s):
        """Whether the node caught up in time, with all that it saved replicated."""
        try:
            self.output("sync", "--timeout", f"{timeout_s}s")
        except CommandFailed:
            return False
        return True

    def put_all(self, files):
        """Saves (name, bytes) pairs through one `put`, and returns its line for each."""
        with tempfile.TemporaryFile() as stream:
            write_tar(stream, files)
            stream.seek(0)
            return self.lines("put", "--tar", "-", stdin=stream)

    def start(self, log_path, *flags, poll_s=0.1, prefix=()):
        with open(log_path, "ab") as log:
            self.process = subprocess.Popen(
                [*prefix, *self.command("run", *flags)], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

        def is_running():
            if self.process.poll() is not None:
                raise CommandFailed(f"{self.name} exited with {self.process.returncode}: see {log_path}")
            return self.status()["state"] != "stopped"

        wait_until(f"{self.name} to start", is_running, seconds=START_TIMEOUT_S, poll_s=poll_s)

    def stop(self):
        if self.process:
            end(self.process)


def write_tar(stream, files):
    with tarfile.open(fileobj=stream, mode="w") as tar:
        for name, content in files:
            entry = tarfile.TarInfo(name)
            entry.size = len(content)
            tar.addfile(entry, io.BytesIO(content))


def free_ports():
    """Ports that nothing listens on, from below the range that the kernel hands out for dialling."""
    for port in random.sample(range(20_000, 32_000), 12_000):
        with suppress(OSError):
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port))
            yield port


def end(process):
    """Asks a process to stop, and kills it if it will not."""
    process.terminate()
    try:
        process.wait(STOP_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def admit(admin, role, newcomers, ticket, *admit_flags):
    """Makes keys for `newcomers`, which are (node, flags of `request`), and admits them all."""

    def request(newcomer):
        node, flags = newcomer
        return node.lines("request", "--role", role, "--name", node.name, *flags)[0]["request"]

    with tempfile.NamedTemporaryFile("w") as requests:
        print(*side_by_side(request, newcomers, os.cpu_count()), sep="\n", file=requests, flush=True)
        as_admins = ["--admin"] if role == "analyst" else []
        admin.output("admit", "--role", role, *as_admins, *admit_flags, "--out", ticket, requests.name)
