"""Real programs for several kinds of machine, each under its emulator, and meshes made of them."""

import json
import os
import platform
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path, PureWindowsPath

# Emulated cryptography is some fifty times slower than the real thing.
TIMEOUT_S = 3600
RELEASE = Path(os.environ["BLINDMESH_RELEASE"])
WINE = Path(__file__).resolve().with_name("wine.sh")


def command(build):
    """What runs one of the programs of scripts/build-release.sh: "armv7", say, "gateway-armv7" or "windows"."""
    if build == "windows":
        return [str(WINE), str(RELEASE / "blindmesh.exe")]
    program = RELEASE / f"blindmesh-{build}"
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
        self.build, self.name, self.dir = build, name, folder / name
        self.log = folder / f"{name}.log"
        self.node = None
        self.commands_used = set()

    def command(self, *arguments):
        return [*command(self.build), *map(self.spell, ["--dir", self.dir, *arguments])]

    def spell(self, argument):
        """As this machine's user would type it. wine has all our files on drive Z."""
        if self.build == "windows" and isinstance(argument, Path):
            return str(PureWindowsPath("Z:", argument))
        return str(argument)

    def attempt(self, *arguments, **options):
        return subprocess.run(self.command(*arguments), capture_output=True, timeout=TIMEOUT_S, **options)

    def run(self, *arguments, **options):
        done = self.attempt(*arguments, **options)
        assert done.returncode == 0, f"{self.name}: {arguments}: exit {done.returncode}: {done.stderr.decode()}"
        self.commands_used.add(arguments[0])
        return done.stdout

    def json(self, *arguments, **options):
        return [json.loads(line) for line in self.run(*arguments, "--json", **options).splitlines()]

    def start(self, *flags):
        with self.log.open("wb") as log:
            arguments = self.command("run", "--until-stdin-closes", *flags)
            self.node = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=log, stderr=log)
        wait_until(lambda: "running" in self.log.read_text() or self.node.poll() is not None)
        assert self.node.poll() is None, self.log.read_text()

    def kill(self):
        node, self.node = self.node, None
        node.kill()
        node.communicate()

    def stop(self):
        if self.node is None:
            return
        node, self.node = self.node, None
        node.communicate(timeout=TIMEOUT_S)
        log = self.log.read_text()
        assert node.returncode == 0 and "panicked" not in log, f"{self.name}: exit {node.returncode}: {log}"


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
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
        self.phrase = self.analyst.json("init", "--name", "ada")[0]["recovery_phrase"]
        self.archives = self.enrol("archive", archives)
        self.gateways = self.enrol("gateway", gateways)
        for archive in self.archives:
            archive.start()

    def machine(self, build, name):
        machine = Machine(build, name, self.folder)
        self.addCleanup(machine.stop)
        return machine

    def enrol(self, role, builds, *flags, admin=None, prefix=None):
        machines = [self.machine(build, f"{prefix or role}-{number}") for number, build in enumerate(builds)]
        requests, ticket = self.folder / f"{role}.requests", self.folder / f"{role}.ticket"
        with requests.open("wb") as file:
            for machine in machines:
                address = ["--address", f"127.0.0.1:{free_port()}"] if role == "archive" else []
                file.write(machine.run("request", "--role", role, "--name", machine.name, *address))
        (admin or self.analyst).run("admit", "--role", role, *flags, "--out", ticket, requests)
        for machine in machines:
            machine.run("join", ticket)
        return machines
