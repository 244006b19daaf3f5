"""A gateway's card fails its reads for a while, and nothing on it is damaged. Readers are told that its objects "are lost",
and to write them off. Once the card reads again they all arrive. That breaks "a healthy mesh raises no alarm" (P20), and is a
wrong answer (B14).

Right: the reader is told that they are still to come.
"""

from ..links import Link
from ..mesh import Mesh, preload
from ..outcome import FAULT, verdict, within

FAILING_READS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    if (access(getenv("FLAG"), F_OK)) return syscall(SYS_pread64, fd, to, length, at);
    errno = EIO;
    return -1;
}
"""

with Mesh() as mesh:
    (gauge,), link, flag = mesh.usual(), Link(), mesh.root / "failing"
    gauge.env |= preload(mesh, FAILING_READS) | {"FLAG": str(flag)}
    link.guard(gauge)
    gauge.start()
    gauge.put("level.csv", b"older", "--wait")
    link.cut()
    gauge.put("level.csv", b"newer")
    if FAULT:
        flag.touch()
    link.up = True

    def is_called_lost():
        gauge.call("sync", "--timeout", "2s", check=False)
        return b"lost" in mesh.read("gauge/level.csv").stderr

    was_called_lost = within(30, is_called_lost)
    flag.unlink(missing_ok=True)
    mesh.until_reads("gauge/level.csv", b"newer")
    verdict(not was_called_lost, "the reader called a write lost, which then arrived")
