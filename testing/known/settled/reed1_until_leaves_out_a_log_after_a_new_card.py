"""After a gateway gets a new card, `--until` leaves out each log that was begun in the period and has grown since.

`ls`, `du` and `get -r` exit 0 with no warning, though they had that log before, and the old card's parts still show when it began.

It breaks the help of `--until` ("files that were begun before then, even if they grew later") and P43. Right: the log, or a warning.
With --control the gateway keeps its card. With --put the log is not watched, but saved whole with `put` each day.
"""

# Play: 10 s, steady

import os
import sys

from testing.known.mesh import Mesh, wipe
from testing.known.outcome import FAULT, said, setup, verdict

FIRST_DAY_S, DAY_S = 1_793_491_200, 86_400
IS_PUT = "--put" in sys.argv

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log = mesh.folder() / "level.csv"
    log.write_text("time,Level\n")
    flags = [] if IS_PUT else ["--watch", log.parent, "--watch-gather-for", "0s"]

    def record(day):
        # No scan may see the row before it has its date.
        gauge.stop()
        with open(log, "a") as file:
            print(f"2026-11-{day:02} 00:00,1.{day}", file=file)
        os.utime(log, (FIRST_DAY_S + (day - 1) * DAY_S,) * 2)
        gauge.start(*flags)
        if IS_PUT:
            gauge.call("put", log)
        gauge.call("sync")
        mesh.until_reads("gauge/level.csv", log.read_bytes())

    def fetch(folder):
        run = mesh.admin.call("get", "-r", "gauge/", "--until", "2026-11-03", "-o", mesh.root / folder, check=False)
        return run, any(b"2026-11-01" in path.read_bytes() for path in (mesh.root / folder).rglob("*.csv"))

    record(1)
    if not IS_PUT:
        record(6)
    setup(fetch("before")[1], "the log is not chosen even at first")
    if FAULT and not IS_PUT:
        gauge.stop()
        wipe(gauge)
        gauge.start(*flags)
        gauge.call("sync")
    if FAULT or not IS_PUT:
        record(7)
    run, has_rows = fetch("after")
    verdict(has_rows or run.returncode != 0 or run.stderr, f"the rows of 1 November are left out: {said(run)}")
