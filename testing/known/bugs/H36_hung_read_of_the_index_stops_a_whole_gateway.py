"""A gateway's card hangs on three saves, which keep all its threads for the disk, and then on its scrub's read of the index.
That read is made under the engine's lock, with no thread left to lend. The gateway then answers nothing, not even `status`. That
breaks "a stalled disk makes a node slower, and never dead".

Right: only the request that needs that page waits.
"""

import os
import subprocess

from ..mesh import Mesh, preload
from ..outcome import FAULT, race, verdict, within

BATCHES = 200  # So that a start does not read all of the index.
HANGING_DISK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(const char *work) {
    char flag[4096], note[4096];
    sprintf(flag, "%s/%s", getenv("HANG"), work);
    if (access(flag, F_OK)) return;
    sprintf(note, "%s/%s-%d", getenv("HANG"), work, gettid());
    mkdir(note, 0700);
    while (!access(flag, F_OK)) usleep(100000);
}
int open64(const char *path, int flags, int mode) {
    if (strstr(path, "/outbox/")) hang("write");
    return syscall(SYS_openat, -100, path, flags, mode);
}
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/index.db")) hang("read");
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with Mesh() as mesh:
    (gauge,), hang = mesh.usual(), mesh.folder("hang")
    gauge.start()
    for number in range(BATCHES):
        gauge.put(f"{number}.csv", b"1.42\n", "--wait")
    gauge.env = preload(mesh, HANGING_DISK) | {"HANG": str(hang)}
    gauge.restart("--scrub-interval", "5s")
    gauge.env = {}
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    (hang / "write").touch()
    for name in "abc":
        (mesh.root / name).write_bytes(os.urandom(3 << 20))
        subprocess.Popen(gauge.command("put", mesh.root / name), **quiet)
    race(within(30, lambda: len(list(hang.glob("write-*"))) == 3), "the three saves do not hang")
    if FAULT:
        (hang / "read").touch()
    race(not FAULT or within(30, lambda: any(hang.glob("read-*"))), "all of the index is in memory")
    status = subprocess.Popen(gauge.command("status"), **quiet)
    answers = within(30, lambda: status.poll() == 0)
    for work in "read", "write":
        (hang / work).unlink(missing_ok=True)
    verdict(answers, "one read of the index hangs, and the gateway does not answer `status`")
