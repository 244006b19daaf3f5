"""A running gateway is put back from a snapshot that has its memory, and nothing puts its clock right. It saves a name
again. Its original had saved one object, which rotted, and then that name. The copy exports before it has heard of
its original. A read gives the original's older bytes, with exit 0 and no word.

Right: the later bytes, or a warning. Two processes are given one chain here, as a snapshot would, by giving both the
same random bytes and clocks for their first save only. The clocks run on from there. (--control: they are not.)
"""

# Play: 10 s, race

import os
import shutil
import signal
import time

from ..links import Link
from ..mesh import Mesh, alerts, preload, wipe
from ..outcome import FAULT, said, until, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *at) {
    static long then;
    if (clock != CLOCK_REALTIME && clock != CLOCK_BOOTTIME) return syscall(SYS_clock_gettime, clock, at);
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, at);
    long now = at->tv_sec * 1000000000 + at->tv_nsec;
    if (!then || !access(getenv("SAME_WHILE"), F_OK)) then = now;
    long since = now > then ? now - then : 0;
    *at = (struct timespec){since / 1000000000, since % 1000000000};
    if (clock == CLOCK_REALTIME) at->tv_sec += atol(getenv("SAME_TIME"));
    return 0;
}
ssize_t getrandom(void *bytes, size_t len, unsigned flags) {
    if (access(getenv("SAME_WHILE"), F_OK)) return syscall(SYS_getrandom, bytes, len, flags);
    memset(bytes, 7, len);
    return len;
}
"""

with Mesh() as mesh:
    (gauge,), link = mesh.usual(), Link()
    flag, image = mesh.root / "flag", mesh.root / "image"
    gauge.put("first", b"first", "--wait")
    shutil.copytree(gauge.dir / "data", image)
    gauge.env = preload(mesh, SHIM) | {"SAME_WHILE": str(flag), "SAME_TIME": str(int(time.time()))}

    def come_to_the_snapshot():
        link.cut()
        gauge.start("--proxy", link.url)
        time.sleep(1)
        if FAULT:
            flag.touch()
        gauge.put("before", b"before the snapshot")
        flag.unlink(missing_ok=True)

    come_to_the_snapshot()
    gauge.put("photo", os.urandom(50_000))
    gauge.put("rating.txt", b"older")
    for parity in gauge.dir.glob("data/outbox/parity-*"):
        parity.unlink()
    with open(max((gauge.dir / "data/outbox").glob("0*")), "r+b") as log:
        log.seek(30_000)
        log.write(bytes(16))
    link.up = True
    gauge.call("sync", check=False)
    gauge.call("write-off")
    gauge.call("sync")
    until(lambda: not any(map(alerts, mesh.archives)), "the alert does not end")
    mesh.until_reads("gauge/rating.txt", b"older")
    gauge.stop(signal.SIGKILL)
    wipe(gauge)
    shutil.copytree(image, gauge.dir / "data")
    come_to_the_snapshot()
    gauge.put("rating.txt", b"later")
    gauge.call("export", mesh.root / "stick")
    mesh.admin.call("import", mesh.root / "stick")
    run = mesh.read("gauge/rating.txt")
    verdict(run.returncode or run.stderr or run.stdout == b"later", said(run))
