"""A logger drops each reading in a file of its own, with no header and no line ending, and keeps only its newest 200 files.
The gateway waits for a line ending, keeps no copy of such a row, and holds only 128 files open. So each file that is
tidied away within `watch-finished-after` is lost, though it was closed, and unchanged at many scans. There is no alert.

Right: each reading arrives, as it does if the file has a header line. With --control the files have one.
With --card there is one such file, on a disk of its own. There the gateway closes a file after a minute.
"""

# Play: 40 s, steady

import sys
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict, within

ON_A_CARD = "--card" in sys.argv
HEADER = "" if FAULT else "time,level\n"


def reading(number):
    return f"2027-01-10T{number // 60:02}:{number % 60:02}:00,{100 + number}.25"


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.small_disk("logger", 16 << 20) if ON_A_CARD else mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "1s")
    steps, each, kept = (1, 1, 0) if ON_A_CARD else (6, 50, 200)
    for step in range(steps):
        for number in range(step * each, (step + 1) * each):
            (logger / f"reading-{number:04}.csv").write_text(HEADER + reading(number))
        # Each of these makes a scan or more.
        gauge.call("sync")
        time.sleep(65 if ON_A_CARD else 2)
        gauge.call("sync")
        for old in sorted(logger.iterdir())[: -kept or None]:
            old.unlink()
    tidied = range(steps * each - kept)

    def lost():
        global synced, read
        synced = gauge.call("sync", check=False)
        read = mesh.admin.call("get", "-r", "--stale", "gauge/", "-o", mesh.root / "copy", check=False)
        got = "\n".join(path.read_text() for path in (mesh.root / "copy").rglob("*.csv"))
        return [number for number in tidied if reading(number) not in got]

    within(15, lambda: not lost())
    missing = lost()
    verdict(
        not missing,
        f"{len(missing)} of the {len(tidied)} files that were tidied away never arrive; sync exits {synced.returncode}, "
        f"and the alerts are {alerts(gauge)}",
    )
