"""A logger keeps a ring of 6 MB on a RAM disk, to spare the card, and stores to it through a memory map, as round-robin databases do.
That moves none of the file's times. The gateway saves it once more when it seems finished, and then never compares it again,
though its last comparison found a change. With the link up, `get` gives the old state with exit 0, and there is no alert.

Right: a change arrives without a `sync` by hand. With --control the ring is on an ordinary disk.
"""

# Play: 80 s, steady

import mmap
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.small_disk("logger", 32 << 20) if FAULT else mesh.folder()
    (logger / "ring.rrd").write_bytes(b"\1\2\0\3" * 1_500_000)
    file = open(logger / "ring.rrd", "r+b")
    ring = mmap.mmap(file.fileno(), 0)
    ring[100:108] = b"%08d" % 0
    timers = "--watch-interval", "500ms", "--watch-finished-after", "5s", "--watch-gather-for", "1s"
    gauge.start("--watch", logger, "--watch-overwritten", "*.rrd", *timers)
    read = lambda: mesh.admin.call("get", "gauge/ring.rrd", check=False).stdout[100:108]
    until(read, "the ring does not arrive")
    for number in range(1, 6):
        ring[100:108] = b"%08d" % number
        time.sleep(3)
    is_right = within(60, lambda: read() == ring[100:108])
    verdict(
        is_right,
        f"60 s after its last change the ring has {ring[100:108]}, and get gives {read()}; the alerts are {alerts(gauge)}",
    )
