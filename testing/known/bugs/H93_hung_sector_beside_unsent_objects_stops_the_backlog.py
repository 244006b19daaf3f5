"""While a gateway runs, a sector in one unsent object begins to hang. A later object in the same log then waits too.

Right: only what needs that sector waits. (--control: no sector hangs.)
"""

import os

from ..links import Link
from ..mesh import Mesh, preload
from ..outcome import FAULT, setup, verdict, within

HANGING_SECTOR = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    int is_in_log = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/outbox/") && !access(getenv("HANG"), F_OK);
    while (is_in_log && at <= 20000 && 20000 < at + length) sleep(1);
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    radio = Link().guard(gauge)
    gauge.configure('priority-normal = ["*"]')  # So all its objects share one log.
    hang = mesh.root / "hang"
    gauge.env = preload(mesh, HANGING_SECTOR) | {"HANG": str(hang)}
    radio.cut()
    gauge.start()
    gauge.put("photo", os.urandom(70_000))
    gauge.put("third", b"3")
    if FAULT:
        hang.touch()
    radio.up = True
    gauge.call("sync", "--timeout", "5s", check=False)
    is_sent = within(10 if FAULT else 300, lambda: "gauge/third" in mesh.admin.call("ls", check=False).stdout.decode())
    verdict(is_sent, "one sector of a log begins to hang, and an object that lies elsewhere in it is not sent")
