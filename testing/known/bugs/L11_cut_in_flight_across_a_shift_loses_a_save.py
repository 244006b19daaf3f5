"""A gateway that boots from one image shifts its positions after eight boots. If a read of the outbox is under way just
then, its result is taken at the old numbering whenever it began at the position that the front now has. Those objects'
receipts then release others that were never sent, and `sync` calls all replicated. That breaks "saved" and
"replicated", in silence.

Right: a cut that was begun before a shift is thrown away. The disk is made slow (a shim of `pread`, built with cc), and
several round trips are tried, since it is a race. `--control` leaves the disk fast.
"""

import os
import time

from ..links import Link, hang_up
from ..mesh import Mesh, image, preload, restore
from ..outcome import FAULT, said, until, verdict

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    if (length > 100000) usleep(100000);
    return syscall(SYS_pread64, fd, to, length, at);
}"""


class FarLink(Link):
    round_trip = 0

    def pump(self, source, sink, is_upwards):
        try:
            while data := source.recv(1 << 20):
                time.sleep(0 if is_upwards else self.round_trip)
                sink.sendall(data)
        except OSError:
            pass
        hang_up(source, sink)


with Mesh() as mesh:
    slow_disk, link, lost = preload(mesh, SLOW_DISK), FarLink(), []
    round_trips = [0.45, 0.6, 0.35, 0.5, 0.25]
    for gauge, link.round_trip in zip(
        mesh.usual(gateways=[f"gauge-{i}" for i in range(len(round_trips))]), round_trips
    ):
        gauge.status()
        first_boot = image(gauge)
        for day in range(9):
            restore(gauge, first_boot)
            for number in range(3):
                gauge.put(f"day-{day}/{number}.csv", b"1.42\n", "--wait")

        restore(gauge, first_boot)
        link.cut()
        gauge.env = slow_disk if FAULT else {}
        gauge.start("--proxy", link.url)
        files = {f"photo-{i}.jpg": os.urandom(200_000) for i in range(4)}
        for name, photo in files.items():
            gauge.put(name, photo)
        link.up = True
        until(lambda: gauge.status()["objects"]["unreplicated"] == 0, "the photos are not sent")
        sync, check = gauge.call("sync", "--timeout", "60s", check=False), gauge.call("status", "--check", check=False)
        gauge.stop()
        lost = [
            name
            for name, photo in files.items()
            if mesh.admin.call("get", f"{gauge.name}/{name}", check=False).stdout != photo
        ]
        print(
            f"round trip {link.round_trip} s: sync exits {sync.returncode}, status --check {check.returncode}, "
            f"unreadable {lost}"
        )
        if lost:
            print("get:", said(mesh.admin.call("get", f"{gauge.name}/{lost[0]}", check=False)))
            break
    verdict(not lost, f"{lost} was confirmed, is said to be replicated, and is nowhere", is_race=True)
