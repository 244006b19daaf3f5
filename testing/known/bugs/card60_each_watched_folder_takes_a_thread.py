"""A gateway that watches four folders runs nine threads, one for each folder beyond the five that are promised.

Right: it runs at most five. With --control it watches one folder.
"""

# Play: 10 s, steady

import os

from ..mesh import Mesh
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.start(*(word for number in range(4 if FAULT else 1) for word in ("--watch", mesh.folder(f"logger-{number}"))))
    gauge.call("sync")
    threads = lambda: len(os.listdir(f"/proc/{gauge.process.pid}/task"))
    verdict(within(5, lambda: threads() <= 5), f"the gateway runs {threads()} threads")
