"""A gateway has set aside a log that also has an unsent object, and a read of one sector in it hangs. Later saves are sent, but that object waits.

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
    int is_in_log = readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("HANG"));
    while (is_in_log && at <= 20000 && 20000 < at + length) sleep(1);
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    radio = Link().guard(gauge)
    gauge.configure('disk-budget = "50kB"')  # So it keeps no copy by which a start could tell what is replicated.
    gauge.configure('priority-normal = ["*"]')  # So all its objects share one log.
    gauge.start()
    for name, data in ("first", b"1"), ("photo", os.urandom(70_000)), ("second", b"2"):
        gauge.put(name, data, "--wait")
    radio.cut()
    gauge.put("third", b"3")
    gauge.stop()
    for number in range(3):
        gauge.put(f"{number}.jpg", os.urandom(500_000))
    aside = sorted((gauge.dir / "data/outbox").glob("aside-*"))
    setup(aside, "no log is set aside")
    hanging = preload(mesh, HANGING_SECTOR) | {"HANG": aside[0].name.removeprefix("aside-")} if FAULT else {}
    radio.up = True
    gauge.env = hanging
    gauge.start()
    is_sent = within(10 if FAULT else 300, lambda: "gauge/third" in mesh.admin.call("ls", check=False).stdout.decode())
    verdict(is_sent, "one sector of a log that is set aside hangs, and an object that lies elsewhere in it is not sent")
