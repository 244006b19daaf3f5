"""A logger overwrites `reading.csv` with a header and its newest reading, which has no line ending. `watch-logs` declares it. Each
reading stays for many scans. Every other one is lost, since the gateway takes the next for a correction of it. Nothing warns.

Right: each reading arrives, since "each file of a declared log stays listed". With --control the readings have endings.
With --bare the file is called `reading`, and has no header. None of its readings is then saved.
"""

# Play: 50 s, steady

import sys
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict, within

NAME, HEADER = ("reading", "") if "--bare" in sys.argv else ("reading.csv", "time,level\n")
READINGS = [f"2027-01-10T12:{minute:02}:00,1.{minute:02}" for minute in range(7)]

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-logs", NAME)
    for reading in READINGS:
        (logger / NAME).write_text(HEADER + reading + ("" if FAULT else "\n"))
        time.sleep(4)
        gauge.call("sync")

    def lost():
        gauge.call("sync")
        versions = mesh.admin.lines("ls", "--versions", "gauge/", check=False)
        reads = [mesh.admin.call("get", "--stale", it["name"], "--version", it["id"], check=False) for it in versions]
        got = b"\n".join(it.stdout for it in reads).decode()
        return [it for it in READINGS[:-1] if it not in got]

    within(15, lambda: not lost())
    missing = lost()
    verdict(
        not missing,
        f"{len(missing)} of the {len(READINGS) - 1} earlier readings are in no file and no version: {missing}; "
        f"the alerts are {alerts(gauge)}",
    )
