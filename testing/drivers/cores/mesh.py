"""Three archives, and a gateway for each writer."""

import os
import tarfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from subprocess import PIPE
from typing import Any

from testing.drivers.common.waiting import side_by_side, wait_until
from testing.drivers.cores.bench import SERVERS, Bench, Timing, Work
from testing.drivers.cores.writers import Write, time_writers
from testing.fleet.machine import Machine, Word, enrol, json_lines

FIRST_PORT = 10_000
END_OF_TAR = bytes(2 * tarfile.BLOCKSIZE)


class Node(Machine):
    def __init__(self, name: str, bench: Bench, program: Path, server: int | None = None) -> None:
        folder = bench.writers_folder if server is None else bench.servers_folder
        super().__init__(name, folder / name, program, folder / f"{name}.log")
        self.pinned = bench.pinned(server)

    def command(self, *words: Word) -> list[str]:
        return [*self.pinned, *super().command(*words)]

    def output(self, *words: Word, send: bytes = b"") -> bytes:
        run = self.run(*words, data=send, limit_s=600)
        if run.returncode:
            raise RuntimeError(f"{self.name}: {words[0]}: {run.stderr.decode(errors='replace')}")
        return run.stdout

    def must(self, *words: Word, send: bytes = b"") -> list[Any]:
        return json_lines(self.output(*words, "--json", send=send))

    def start(self) -> None:
        self.launch()
        wait_until(f"{self.name} to start", lambda: not self.is_starting(), poll_s=0.005)


class Mesh:
    def __init__(self, bench: Bench, program: Path, writers: int, cleanup: ExitStack) -> None:
        self.laptop = Node("ada", bench, program)
        self.archives = [Node(f"archive-{number}", bench, program, number) for number in range(SERVERS)]
        self.gateways = [Node(f"gauge-{number}", bench, program) for number in range(writers)]
        for node in self.archives + self.gateways:
            cleanup.callback(node.halt)
        addresses: dict[Machine, list[str]] = {
            archive: ["--address", f"127.0.0.1:{FIRST_PORT + number}"] for number, archive in enumerate(self.archives)
        }
        self.laptop.must("init", "--name", self.laptop.name)
        enrol(self.laptop, "archive", addresses, bench.writers_folder / "archives.ticket", "--sync-timeout", "0s")
        side_by_side(Node.start, self.archives)
        enrol(self.laptop, "gateway", {it: [] for it in self.gateways}, bench.writers_folder / "gateways.ticket")
        self.wait_for_archives("hear each other", "holders", "live", SERVERS)
        self.servers = [archive.process.pid for archive in self.archives if archive.process]

    def wait_for_archives(self, what: str, group: str, field: str, value: int) -> None:
        wait_until(
            f"the archives to {what}", lambda: all(it.must("status")[0][group][field] == value for it in self.archives)
        )

    def drain(self, bench: Bench, work: Work) -> Timing:
        """The gateways save their backlogs while they are off, and are then all switched on."""

        def save(gateway: Node) -> bytes:
            bodies = [os.urandom(work.object_bytes) for _ in range(work.objects_each)]
            gateway.must("put", "--tar", "-", send=tar_members(0, bodies) + END_OF_TAR)
            return bodies[0]

        first_bodies = side_by_side(save, self.gateways)
        with bench.timed(work, self.servers) as timing:
            side_by_side(start_and_sync, self.gateways)
        for gateway, body in zip(self.gateways, first_bodies, strict=True):
            if self.laptop.output("get", f"{gateway.name}/0") != body:
                raise RuntimeError(f"{gateway.name}/0 was read back wrong")
        return timing

    def write_live(self, bench: Bench, work: Work) -> Timing:
        side_by_side(start_and_sync, self.gateways)
        return time_writers(bench, work, self.servers, self.connect)

    @contextmanager
    def connect(self, writer: int) -> Iterator[Write]:
        with self.gateways[writer].spawn("put", "--wait", "--json", "--tar", "-", stdin=PIPE, stdout=PIPE) as put:

            def write(first: int, bodies: list[bytes]) -> None:
                assert put.stdin and put.stdout
                put.stdin.write(tar_members(first, bodies))
                put.stdin.flush()
                if not all(put.stdout.readline() for _ in bodies):
                    raise RuntimeError("a put ended early")

            yield write
            put.communicate(END_OF_TAR)


def start_and_sync(gateway: Node) -> None:
    gateway.start()
    gateway.must("sync")


def tar_members(first: int, bodies: list[bytes]) -> bytes:
    parts = []
    for number, body in enumerate(bodies, first):
        header = tarfile.TarInfo(str(number))
        header.size = len(body)
        parts += [header.tobuf(tarfile.USTAR_FORMAT), body, bytes(-len(body) % tarfile.BLOCKSIZE)]
    return b"".join(parts)


def play(program: Path, bench: Bench, work: Work) -> Timing:
    with ExitStack() as cleanup:
        mesh = Mesh(bench, program, work.writers, cleanup)
        timing = mesh.write_live(bench, work) if work.is_live else mesh.drain(bench, work)
        mesh.wait_for_archives("hold every object", "objects", "held", work.objects)
        return timing
