"""A gateway with no clock only exports. It loses an object, and a courier carries its report. From then on its card is put back
from an earlier image before each export. Each file then looks older than that report, so `gateway_saved_lost` stands.

Right: the alert ends with the next file that is carried, as it does if the gateway has a clock (--control).
"""

import itertools
import os
import time

from ..mesh import Mesh, alerts, image, preload, restore
from ..outcome import FAULT, until, verdict, within

NO_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    return syscall(SYS_clock_gettime, clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock, time);
}
"""

with Mesh() as mesh:
    (gauge,), sticks = mesh.usual(), (mesh.root / f"stick-{number}" for number in itertools.count())
    gauge.env = preload(mesh, NO_CLOCK) if FAULT else {}

    def carry():
        stick = next(sticks)
        gauge.call("export", stick, check=False)
        mesh.admin.call("import", stick, check=False)
        mesh.admin.call("sync", check=False)

    gauge.put("first", b"1.42")
    carry()
    earlier = image(gauge)
    gauge.put("lost", os.urandom(50_000))
    path = max((gauge.dir / "data/outbox").glob("0*"), key=lambda log: log.stat().st_mtime_ns)
    with open(path, "r+b") as log:
        log.seek(len(path.read_bytes().rstrip(b"\0")) - 20_000)
        log.write(bytes(16))
    carry()
    until(lambda: "gateway_saved_lost" in alerts(mesh.archives[0]), "the loss is not reported")
    for _ in range(3):
        time.sleep(2)
        restore(gauge, earlier)
        carry()
    has_ended = within(10, lambda: "gateway_saved_lost" not in alerts(mesh.archives[0]))
    verdict(has_ended, f"an archive has {alerts(mesh.archives[0])}")
