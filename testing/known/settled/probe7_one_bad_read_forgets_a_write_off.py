"""One start at which the card cannot read `files/unannounced` forgets a write-off for good.

Every archive has lost two writes, the operator has run `write-off`, and `sync` succeeds again. At a later start the card gives EIO
for that one file. The gateway takes it for empty, logs nothing, and saves over it. From then on, however well the card reads,
`below_three` is back, and each `sync` and `put --wait` exits 3 until someone runs `write-off` there again. That breaks B14 and P20.

Right: after a sound start, `sync` exits 0, as it does with no read error (--control).
"""

# Play: 25 s, steady

import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, alerts, held, image, preload, restore  # noqa: E402
from ..outcome import FAULT, said, until, verdict, within  # noqa: E402

BAD_READ = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    ssize_t end = readlink(link, path, sizeof path - 1);
    if (end > 18 && !strcmp(path + end - 18, "/files/unannounced")) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    flags, backups = ["--disk-budget", "1kB"], []
    gauge.start(*flags)
    gauge.put("old.txt", b"1.41", "--wait")
    for archive in mesh.archives:
        archive.stop()
        backups.append(image(archive))
        archive.start()
    mesh.settle()
    for name in "one.jpg", "two.jpg":
        gauge.put(name, os.urandom(1_500_000), "--wait")
    gauge.restart(*flags)
    until(lambda: held(gauge) == 0, "the gateway keeps its copies")
    gauge.stop()
    for archive in mesh.archives:
        archive.stop()
    for archive, backup in zip(mesh.archives, backups):
        restore(archive, backup)
        archive.start()
    mesh.settle()
    gauge.start(*flags)
    until(lambda: b"write-off" in gauge.call("sync", check=False).stderr, "the loss is not told")
    gauge.call("write-off")
    gauge.put("new.txt", b"1.42", "--wait")
    gauge.call("sync")

    gauge.stop()
    gauge.env = preload(mesh, BAD_READ) if FAULT else {}
    trouble = gauge.try_start(*flags)
    gauge.env = {}
    trouble or gauge.call("sync", check=False)
    gauge.restart(*flags)
    is_well = within(10, lambda: gauge.call("sync", check=False).returncode == 0)
    verdict(is_well, f"sync: {said(gauge.call('sync', check=False))}; alerts: {alerts(gauge)}")
