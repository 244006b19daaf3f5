"""Everyday commands on a small mesh over loopback: `put`, `put --wait` in a loop, the reads, and a refill."""

import random
import shutil
import time
from contextlib import ExitStack
from statistics import mean

from common.node import CommandFailed, Node, admit, free_ports
from common.usage import cpu_s
from common.waiting import wait_until

from .verdict import Figure

LISTED_NAMES = 50_000
FETCHED_FILES = 2_000
LARGE_MIB = 64
LOOP_S = 3
# A read is over so soon that it is timed several times.
READS = 3


class Mesh:
    def __init__(self, binary, root, cleanup):
        self.root = root
        self.archives = [Node(binary, root / f"archive-{number}") for number in range(3)]
        self.newcomer, self.gateway, self.analyst = (Node(binary, root / name) for name in ["newcomer", "gauge", "ada"])
        for node in [*self.archives, self.newcomer, self.gateway, self.analyst]:
            cleanup.callback(node.stop)
        self.analyst.output("init", "--name", self.analyst.name)
        ports = free_ports()
        self.enrol("archive", [(archive, ["--address", f"127.0.0.1:{next(ports)}"]) for archive in self.archives])
        self.enrol("gateway", [(self.gateway, [])])
        for node in [*self.archives, self.analyst]:
            self.start(node)
        self.analyst.output("sync")
        self.start(self.gateway)
        self.gateway.output("sync")

    def enrol(self, role, newcomers):
        ticket = self.root / "ticket"
        admit(self.analyst, role, newcomers, ticket)
        for node, _ in newcomers:
            node.output("join", ticket)
        ticket.unlink()

    def start(self, node):
        node.start(self.root / f"{node.name}.log", poll_s=0.01)


def play(build, folder, _settings):
    dice = random.Random(0)
    with ExitStack() as cleanup:
        mesh = Mesh(build.blindmesh, folder, cleanup)
        return {**put_in_a_loop(mesh, dice), **list_names(mesh, dice), **get_files(mesh, dice), **refill(mesh)}


def put_in_a_loop(mesh, dice):
    reading, times = mesh.root / "reading", []
    while sum(times) < LOOP_S:
        reading.write_bytes(dice.randbytes(200))
        times.append(seconds(mesh.gateway, "put", "--wait", "--name", f"loop/{len(times)}", reading))
    return {Figure("put --wait in a loop, mean ms"): 1e3 * mean(times)}


def list_names(mesh, dice):
    mesh.gateway.put_all((f"names/{number:05}.csv", dice.randbytes(64)) for number in range(LISTED_NAMES))
    mesh.gateway.output("sync")
    mesh.analyst.output("sync")
    expect("names that ls listed", len(mesh.analyst.lines("ls", "gauge/names/")), LISTED_NAMES)
    return {Figure(f"ls of {LISTED_NAMES:,} names, s"): min(seconds(mesh.analyst, "ls", "gauge/names/") for _ in range(READS))}


def get_files(mesh, dice):
    small = {f"days/{number:04}.csv": dice.randbytes(1500) for number in range(FETCHED_FILES)}
    large, out = dice.randbytes(LARGE_MIB << 20), mesh.root / "out"
    mesh.gateway.put_all([*small.items(), ("survey.bin", large)])
    mesh.gateway.output("sync")
    mesh.analyst.output("sync")
    out.mkdir()
    figures = {
        Figure("get of one small file, ms"): 1e3
        * mean(seconds(mesh.analyst, "get", f"gauge/{name}") for name in list(small)[:: FETCHED_FILES // 50]),
        Figure(f"get -r of {FETCHED_FILES:,} files, s"): seconds(mesh.analyst, "get", "-r", "gauge/days/", "-o", out),
        Figure(f"get of {LARGE_MIB} MiB, s"): seconds(mesh.analyst, "get", "gauge/survey.bin", "-o", out / "survey.bin"),
    }
    fetched = {path.name: path.read_bytes() for path in out.rglob("*") if path.is_file()}
    saved = {name.rpartition("/")[2]: content for name, content in [*small.items(), ("survey.bin", large)]}
    expect("files that were read back as saved", sum(fetched.get(name) == saved[name] for name in saved), len(saved))
    shutil.rmtree(out)
    return figures


def refill(mesh):
    """From the start of an empty archive until it claims every object, which it does only after fsync."""
    objects = mesh.archives[0].status()["objects"]["held"]
    mesh.enrol("archive", [(mesh.newcomer, [])])
    mesh.analyst.output("sync")

    def is_full():
        return any(it["name"] == mesh.newcomer.name and it["held"] == objects for it in mesh.newcomer.status()["archives"])

    began = time.monotonic()
    mesh.start(mesh.newcomer)
    wait_until("the refill", is_full, poll_s=0.01)
    return {Figure("refill, s"): time.monotonic() - began, Figure("refill, CPU s"): cpu_s([mesh.newcomer])}


def seconds(node, *arguments):
    began = time.monotonic()
    node.output(*arguments)
    return time.monotonic() - began


def expect(what, found, wanted):
    if found != wanted:
        raise CommandFailed(f"there were {found} {what}, and not {wanted}")
