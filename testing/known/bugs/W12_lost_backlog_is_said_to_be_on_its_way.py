"""A gateway's card dies while its backlog drains, and the gateway is wiped, syncs, and saves nothing. The backlog is
gone, but reads say that it is "still on the way ... Read again later", and `write-off` does not end that.

Right would be to call it lost, as it is once the gateway has saved again (`--control`).
"""

import os
import shutil
import signal
import time

from ..links import Link
from ..mesh import Mesh, alerts
from ..outcome import FAULT, race, until, verdict

with Mesh() as mesh:
    [gauge], link = mesh.usual(), Link()
    gauge.put("first.txt", b"1\n", "--wait")

    link.cut()
    gauge.start("--proxy", link.url)
    for n in range(60):
        gauge.put(f"backlog/{n}.bin", os.urandom(30_000))
    time.sleep(1)
    gauge.put("newest.txt", b"2\n")
    link.rate, link.up = 20_000, True

    def has_overtaken():
        gauge.call("sync", "--timeout", "1s", check=False)
        return b"gauge/newest.txt" in mesh.admin.call("ls", "--names", "gauge/", check=False).stdout

    until(has_overtaken, "the newest object does not arrive")
    gauge.stop(signal.SIGKILL)
    link.cut()
    race(b"on the way" in mesh.admin.call("ls", "--names", "gauge/").stderr, "the backlog has all arrived")

    shutil.rmtree(gauge.dir / "data")
    gauge.start()
    mesh.admin.start()
    for n in range(3):
        if not FAULT:
            gauge.put(f"later/{n}.txt", b"3\n", "--wait")
        gauge.call("sync")
        time.sleep(12)
    mesh.admin.call("sync")
    before = mesh.admin.call("ls", "--names", "gauge/")
    mesh.admin.call("write-off")
    after = mesh.admin.call("ls", "--names", "gauge/")
    print(
        f"The gateway has {gauge.status()['objects']['unreplicated']} objects to send. Alerts: "
        f"{[alerts(node) for node in [gauge, *mesh.archives]]}"
    )
    print(f"ls says {before.stderr.decode()!r},\nand after `write-off` {after.stderr.decode()!r}")

    verdict(
        b"on the way" not in after.stderr,
        "a backlog that no disk has any more is said to be on its way, and cannot be written off",
    )
