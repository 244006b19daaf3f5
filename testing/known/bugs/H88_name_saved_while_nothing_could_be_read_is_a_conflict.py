"""A gateway has an unsent version of a name. It starts while every read of its outbox fails, and saves that name again.
Once both are sent, a read gives the later one, and says that another disk saved the name too. It breaks B14.

Right: no word of a conflict, as when the reads do not fail (--control).
"""

from ..mesh import Mesh, preload
from ..outcome import FAULT, said, setup, verdict

FAILING_READS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/outbox/")) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("first", b"1.21", "--wait")
    gauge.put("rating", b"older")
    gauge.env = preload(mesh, FAILING_READS) if FAULT else {}
    gauge.put("rating", b"newer")
    gauge.env = {}
    gauge.call("sync")
    read = mesh.read("gauge/rating")
    setup(read.stdout == b"newer", said(read))
    verdict(b"conflicting" not in read.stderr, said(read))
