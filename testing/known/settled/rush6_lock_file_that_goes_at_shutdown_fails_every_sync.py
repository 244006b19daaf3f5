"""A logger makes a lock file beside its log. One scan sees it, the gateway is stopped, and the logger removes it. At the next start
`watch_unsaved` says that "a file that has gone" has lost rows, and `sync` exits 3 for a day. No log lacks anything.

Right: `sync` exits 0, and there is no alert. With --control the lock file stays.
"""

# Play: 15 s, steady

import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, verdict

ROWS = "".join(f"2027-01-10T12:{it:02}:00,1.{it:02}\n" for it in range(20)).encode()

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    (logger / "level.csv").write_bytes(ROWS)
    (logger / "logger.lock").write_text("4711")
    # So there is only one scan before the stop.
    gauge.start("--watch", logger, "--watch-interval", "10m", "--watch-gather-for", "0s")
    mesh.until_reads("gauge/level.csv", ROWS)
    gauge.stop()
    if FAULT:
        (logger / "logger.lock").unlink()
    gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-gather-for", "0s")
    time.sleep(7)
    sync = gauge.call("sync", check=False)
    verdict(
        sync.returncode == 0 and not alerts(gauge),
        f"every row has arrived, but sync gives {said(sync)}; the alerts are {alerts(gauge)}",
    )
