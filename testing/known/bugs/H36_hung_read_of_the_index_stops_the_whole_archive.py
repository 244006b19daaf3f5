"""An archive's disk hangs on a read of the index, which is made under the engine's lock. Its heartbeats stop too, and
the others call it dark. That breaks "a stalled disk makes a node slower, and never dead".

Right: only the request that needs that page waits.
"""

import subprocess

from ..mesh import Mesh, alerts, held, preload, put_many, rows
from ..outcome import FAULT, race, until, verdict, within

FILES = 200_000  # So that the index outgrows its cache.
HANGING_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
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
    (gauge,), hang, has_hung = mesh.usual(archives=4), mesh.root / "hang", mesh.root / "has-hung"
    archive, other = mesh.archives[:2]
    put_many(gauge, [(f"{number}.csv", rows(number, number)) for number in range(FILES)], "--wait")
    until(lambda: held(archive) == FILES, "the files do not spread")
    ids = [line["id"] for line in archive.lines("ls")]
    archive.env = preload(mesh, HANGING_DISK) | {"HANG_WHILE": str(hang), "HAS_HUNG": str(has_hung)}
    archive.restart()
    archive.env = {}
    mesh.settle()
    if FAULT:
        hang.touch()
    for id in ids[:: FILES // 20]:
        subprocess.Popen(archive.command("get", "--raw", id), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    race(not FAULT or within(60, has_hung.exists), "all of the index is in memory")
    is_dark = within(60, lambda: "holders_dark" in alerts(other))
    verdict(not is_dark, "one read of the index hangs, and the other archives call this one dark", is_race=True)
