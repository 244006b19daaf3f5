"""Real programs for several kinds of machine, each under its emulator, and meshes made of them."""

import json
import os
import platform
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

# Emulated cryptography is some fifty times slower than the real thing.
PATIENCE_S = 3600


def command(build):
    """What runs one of the programs of scripts/build-release.sh: "armv7", say, or "gateway-armv7"."""
    program = Path(os.environ["BLINDMESH_RELEASE"]) / f"blindmesh-{build}"
    architecture = build.rsplit("-", 1)[-1]
    if architecture == platform.machine():
        return [str(program)]
    return [f"qemu-{architecture.removesuffix('v7')}-static", str(program)]


def free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


class Machine:
    def __init__(self, build, name, folder):
        self.name = name
        self.command = [*command(build), "--dir", str(folder / name)]
        self.log = folder / f"{name}.log"
        self.node = None

    def attempt(self, *arguments, **options):
        return subprocess.run([*self.command, *map(str, arguments)], capture_output=True, timeout=PATIENCE_S, **options)

    def run(self, *arguments, **options):
        done = self.attempt(*arguments, **options)
        assert done.returncode == 0, f"{self.name}: {arguments}: exit {done.returncode}: {done.stderr.decode()}"
        return done.stdout

    def json(self, *arguments, **options):
        return [json.loads(line) for line in self.run("--json", *arguments, **options).splitlines()]

    def start(self, *flags):
        with self.log.open("wb") as log:
            arguments = [*self.command, "run", "--until-stdin-closes", *map(str, flags)]
            self.node = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=log, stderr=log)
        wait_until(lambda: "running" in self.log.read_text() or self.node.poll() is not None)
        assert self.node.poll() is None, self.log.read_text()

    def stop(self):
        if self.node is None:
            return
        node, self.node = self.node, None
        node.communicate(timeout=PATIENCE_S)
        log = self.log.read_text()
        assert node.returncode == 0 and "panicked" not in log, f"{self.name}: {log}"


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.2)


class MeshTest(unittest.TestCase):
    def found(self, analyst, archives, gateways):
        """Enrols a machine of each build given, and starts the archives."""
        scratch = tempfile.TemporaryDirectory(prefix="blindmesh-platforms-")
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)
        self.analyst = self.machine(analyst, "ada")
        self.analyst.run("init", "--name", "ada")
        self.archives = self.enrol("archive", archives)
        self.gateways = self.enrol("gateway", gateways)
        for archive in self.archives:
            archive.start()

    def machine(self, build, name):
        machine = Machine(build, name, self.folder)
        self.addCleanup(machine.stop)
        return machine

    def enrol(self, role, builds):
        machines = [self.machine(build, f"{role}-{number}") for number, build in enumerate(builds)]
        requests, ticket = self.folder / f"{role}.requests", self.folder / f"{role}.ticket"
        with requests.open("wb") as file:
            for machine in machines:
                address = ["--address", f"127.0.0.1:{free_port()}"] if role == "archive" else []
                file.write(machine.run("request", "--role", role, "--name", machine.name, *address))
        self.analyst.run("admit", "--role", role, "--out", ticket, requests)
        for machine in machines:
            machine.run("join", ticket)
        return machines
