"""A gateway is switched on for less than `watch-finished-after` at a time, as a solar one is. Its files are confirmed, closed,
and unchanged for many times that long. `--watch-delete` never deletes one, since stillness is counted afresh at each start.
No alert says so. The plaintext stays on the card for a thief, and the card fills.

Right: the files are deleted. With --control the gateway stays on.
"""

# Play: 60 s, steady

import os
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, setup, verdict, within

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger, picture = mesh.folder(), os.urandom(50_000)
    (logger / "day.csv").write_text("".join(f"2027-01-10T12:{it:02}:00,1.{it:02}\n" for it in range(50)))
    (logger / "picture.jpg").write_bytes(picture)
    began, raised = time.monotonic(), set()
    for boot in range(10):
        gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-finished-after", "10s", "--watch-delete")
        gauge.call("sync")
        is_empty = within(4 if FAULT else 60, lambda: not os.listdir(logger))
        raised.update(alerts(gauge))
        gauge.stop()
        if is_empty:
            break
        time.sleep(1)
    setup(mesh.admin.call("get", "gauge/picture.jpg").stdout == picture, "the picture does not arrive")
    verdict(
        is_empty,
        f"{os.listdir(logger)} are still there after {boot + 1} boots and {time.monotonic() - began:.0f} s, though they are "
        f"confirmed and finished after 10 s; the alerts were {sorted(raised)}",
    )
