"""A gateway has no clock that runs while it is off, so each boot begins at the same time of day, which the network puts right a second
later. It is on for less than `watch-finished-after` at a time. A finished table's last row has no ending. That row is never saved,
since the wait is counted by the time of day as it was at the first scan. `rows` gives the table without it, and exits 0.

Right: the row arrives. With --control the gateway's clock is right from the start.
"""

# Play: 70 s, steady

import time

from testing.fleet.shim import Shim, build

from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, setup, verdict, within

TABLE = "\n".join(["time,level", *(f"2027-01-10T12:{it:02}:00,1.{it:02}" for it in range(12))]).encode()

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger, shim = mesh.folder(), Shim(build(mesh.root / "shim.so"), mesh.root / "shim")
    gauge.env = shim.env
    (logger / "table.csv").write_bytes(TABLE)
    began = time.time()
    for boot in range(10):
        with shim.set({}, clock_offset_s=round(began - 86_400 - time.time()) if FAULT else 0):
            gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-finished-after", "12s")
            time.sleep(1)
        gauge.call("sync")
        has_arrived = within(3, lambda: mesh.admin.call("get", "gauge/table.csv", check=False).stdout == TABLE)
        raised = alerts(gauge)
        gauge.stop()
        if has_arrived:
            break
        time.sleep(1)
    read = mesh.admin.call("get", "gauge/table.csv", check=False)
    setup(read.stdout, "the table does not arrive")
    verdict(has_arrived, f"after {time.time() - began:.0f} s and {boot + 1} boots, get gives {said(read)}; the alerts are {raised}")
