"""A gateway's card hangs on its writes, which takes up all three threads that may wait for it, and then on a read of the index.
That is made under the engine's lock, with no thread left to lend. The gateway then answers nothing, not even `status`. That
breaks "a stalled disk makes a node slower, and never dead".

Right: only the request that needs that page waits.
"""

import subprocess
import time

from ..mesh import Mesh, preload
from ..outcome import FAULT, race, verdict, within

BATCHES = 200  # So that a start does not read all of the index.
HANGING_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    while (!access(getenv("HANG_WHILE"), F_OK)) usleep(100000);
    return syscall(SYS_fdatasync, fd);
}
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (!access(getenv("HANG_WHILE"), F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/index.db")) {
        close(creat(getenv("HAS_HUNG"), 0600));
        while (!access(getenv("HANG_WHILE"), F_OK)) usleep(100000);
    }
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with Mesh() as mesh:
    (gauge,), hang, has_hung = mesh.usual(), mesh.root / "hang", mesh.root / "has-hung"
    gauge.start()
    for number in range(BATCHES):
        gauge.put(f"{number}.csv", b"1.42\n", "--wait")
    gauge.env = preload(mesh, HANGING_DISK) | {"HANG_WHILE": str(hang), "HAS_HUNG": str(has_hung)}
    gauge.restart("--watch", mesh.folder())
    gauge.env = {}
    if FAULT:
        hang.touch()
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    (mesh.root / "photo").write_bytes(bytes(3 << 20))
    for _ in range(3):
        subprocess.Popen(gauge.command("put", mesh.root / "photo"), **quiet)
    time.sleep(5)
    subprocess.Popen(gauge.command("ls"), **quiet)
    race(not FAULT or within(30, has_hung.exists), "all of the index is in memory")
    status = subprocess.Popen(gauge.command("status"), **quiet)
    answers = within(30, lambda: status.poll() == 0)
    hang.unlink(missing_ok=True)
    verdict(answers, "one read of the index hangs, and the gateway does not answer `status`")
