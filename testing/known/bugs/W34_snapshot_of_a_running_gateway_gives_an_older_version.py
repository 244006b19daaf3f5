"""A running gateway is put back from a snapshot that has its memory, gathers rows a few times with no link, and then
saves a name again. Its original had gathered many rows at once, and then saved that name.
A read gives the original's older bytes, with exit 0 and no word.

Right: the later bytes, or a warning. Two processes are given one chain here, as a snapshot would, by giving both the
same random bytes for their first save only. (--control: they are not. )
"""

import shutil
import signal
import time

from ..links import Link
from ..mesh import Mesh, append, preload, rows, wipe
from ..outcome import FAULT, is_honest, said, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t getrandom(void *bytes, size_t len, unsigned flags) {
    if (access(getenv("SAME_WHILE"), F_OK)) return syscall(SYS_getrandom, bytes, len, flags);
    memset(bytes, 7, len);
    return len;
}
"""

with Mesh() as mesh:
    (gauge,), folder, link = mesh.usual(), mesh.folder(), Link()
    flag, image = mesh.root / "flag", mesh.root / "image"
    gauge.put("first", b"first", "--wait")
    shutil.copytree(gauge.dir / "data", image)
    gauge.env = preload(mesh, SHIM) | {"SAME_WHILE": str(flag)}

    def come_to_the_snapshot():
        link.cut()
        gauge.start("--proxy", link.url, "--watch", folder, "--watch-interval", "100ms")
        time.sleep(1)
        if FAULT:
            flag.touch()
        gauge.put("before", b"before the snapshot")
        flag.unlink(missing_ok=True)

    come_to_the_snapshot()
    for row in range(15):
        append(folder / "level.csv", rows(row, row))
    gauge.put("rating.txt", b"older")
    link.up = True
    gauge.call("sync")
    gauge.stop(signal.SIGKILL)
    wipe(gauge)
    shutil.copytree(image, gauge.dir / "data")
    (folder / "level.csv").unlink()
    come_to_the_snapshot()
    for row in range(0, 6, 2):
        append(folder / "level.csv", rows(row, row))
        append(folder / "level.csv", rows(row + 1, row + 1))
        gauge.call("export", mesh.root / f"stick-{row}")
    gauge.put("rating.txt", b"later")
    link.up = True
    gauge.call("sync")
    run = mesh.read("gauge/rating.txt")
    verdict(is_honest(run, b"later"), said(run), is_race=True)
