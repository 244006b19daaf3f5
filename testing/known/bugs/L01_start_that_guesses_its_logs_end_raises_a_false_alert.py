"""A gateway loses both pages of its cursor, and starts during a spell of read errors in its newest log. It has to leave a
gap. Everything arrives once the card reads again, but the gap counts as rot.

Right: no alert is left. (--control: the cursor is intact.)
"""

import os

from ..mesh import Mesh, alerts, preload
from ..outcome import FAULT, setup, verdict

FAILING_LOGS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/outbox/0")) return syscall(SYS_pread64, fd, to, length, at);
    errno = EIO;
    return -1;
}
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    photo = os.urandom(20_000)
    gauge.put("photo", photo)
    if FAULT:
        (gauge.dir / "data/outbox/cursor").write_bytes(bytes(8192))
    gauge.env = preload(mesh, FAILING_LOGS)
    gauge.call("status", check=False)
    gauge.env = {}
    gauge.call("sync", check=False)
    setup(mesh.admin.call("get", "--stale", "gauge/photo").stdout == photo, "the photo does not arrive")
    verdict(not alerts(gauge), f"nothing was lost, and the gateway has {alerts(gauge)}")
