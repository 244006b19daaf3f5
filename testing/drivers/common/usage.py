"""What running nodes cost, as Linux counts it."""

import os
import time
from contextlib import suppress
from pathlib import Path

MIB = 1 << 20
CPUCLOCK_SCHED = 2


def cpu_s(nodes):
    """From each process's CPU clock (see clock_getcpuclockid), since /proc counts only in 10 ms ticks."""
    return sum(time.clock_gettime(~node.process.pid << 3 | CPUCLOCK_SCHED) for node in nodes)


def peak_rss_mib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024 / MIB


def files(node):
    return [path for path in node.folder.rglob("*") if path.is_file()]


def disk_mib(node):
    return disk_bytes(node) / MIB


def disk_bytes(node):
    """The room that its files take, less any that a running node removes meanwhile."""
    total = 0
    for path in files(node):
        with suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def evict_from_cache(node):
    """Makes a stopped node read its files from the disk, as after a reboot."""
    for path in files(node):
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
