"""A gateway is killed between a save's two fsyncs. The next process sends that object, and stops without saving
anything. From then on every read of the name says that "another disk saved it too", however often it is saved again,
and S3 refuses it. There is one disk. The rule: a kill "may cost time, but never a right answer".

Right: no warning. (--control: no kill. )
"""

import signal

from ..mesh import Mesh, preload
from ..outcome import FAULT, said, setup, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[64], path[4096] = "";
    struct stat about;
    int result = syscall(SYS_fdatasync, fd);
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/outbox/") && !strstr(path, "/cursor")
        && !fstat(fd, &about) && about.st_size)
        kill(getpid(), SIGKILL);
    return result;
}
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", b"1", "--wait")
    gauge.env = preload(mesh, SHIM) if FAULT else {}
    killed = gauge.call("put", "--name", "level.csv", "-", data=b"2", check=False)
    setup(killed.returncode == (-signal.SIGKILL if FAULT else 0), f"the kill missed: {said(killed)}")
    gauge.env = {}
    gauge.call("sync")
    for reading in b"3", b"4", b"5":
        gauge.start()
        gauge.call("sync")
        gauge.put("level.csv", reading, "--wait")
        gauge.stop()
    run = mesh.read("gauge/level.csv")
    verdict(run.stdout == b"5" and not run.stderr, f"after three more syncs and saves: {said(run)}")
