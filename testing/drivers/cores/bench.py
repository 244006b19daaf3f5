"""What every system is given, and how its servers are timed."""

import contextlib
import mmap
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from testing.drivers.common.usage import CPUCLOCK_SCHED

SERVERS = 3
MADV_POPULATE_WRITE = 23


@dataclass(frozen=True)
class Work:
    """Each writer has this many objects of fresh random bytes. A live one waits for each before it writes the next."""

    name: str
    object_bytes: int
    writers: int
    objects_each: int
    is_live: bool = False

    @property
    def objects(self) -> int:
        return self.writers * self.objects_each


@dataclass
class Timing:
    wall_s: float = 0
    cpu_s: list[float] = field(default_factory=list)
    waits_s: list[float] = field(default_factory=list)


@dataclass(frozen=True)
class Bench:
    """The first three cores are the servers', one each. The rest are for the writers."""

    cores: list[int]
    servers_folder: Path
    writers_folder: Path
    profile: Path | None

    def pinned(self, server: int | None) -> list[str]:
        """What goes before the command of a server, or of anything else."""
        cores = self.cores[SERVERS:] if server is None else [self.cores[server]]
        return ["taskset", "--cpu-list", ",".join(map(str, cores))]

    @contextlib.contextmanager
    def timed(self, work: Work, servers: Sequence[int]) -> Iterator[Timing]:
        """`servers` are process ids."""
        touch_memory(work.objects * work.object_bytes * (SERVERS + 1))
        with self.profiled(servers):
            timing, before_s, began = Timing(), [cpu_s(pid) for pid in servers], time.monotonic()
            yield timing
            timing.wall_s = time.monotonic() - began
            timing.cpu_s = [cpu_s(pid) - then_s for pid, then_s in zip(servers, before_s, strict=True)]

    @contextlib.contextmanager
    def profiled(self, servers: Sequence[int]) -> Iterator[None]:
        if not self.profile:
            yield
            return
        pids = ",".join(map(str, servers))
        with subprocess.Popen(["perf", "record", "-qg", "-e", "cpu-clock", "-p", pids, "-o", self.profile]) as perf:
            time.sleep(1)
            try:
                yield
            finally:
                perf.send_signal(signal.SIGINT)


def cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | CPUCLOCK_SCHED)


def touch_memory(size: int) -> None:
    """In a virtual machine, the first touch of a page can cost more than all that a server does with it."""
    with mmap.mmap(-1, size, mmap.MAP_PRIVATE) as pages:
        pages.madvise(mmap.MADV_HUGEPAGE)
        pages.madvise(MADV_POPULATE_WRITE)
