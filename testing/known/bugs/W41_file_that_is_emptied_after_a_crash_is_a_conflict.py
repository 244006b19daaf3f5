"""A logger empties its file and writes it again, while its gateway is down after a crash. Reads warn of a conflicting
version, since a power cut could have left the same.

Right: it reads as the new file, with no warning, as it does after a clean stop (--control).
"""

import signal

from ..mesh import Mesh, rows
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
    file.write_bytes(rows(0, 5))
    gauge.start(*flags)
    mesh.until_reads("gauge/level.csv", rows(0, 5))
    gauge.stop(signal.SIGKILL if FAULT else signal.SIGTERM)
    file.write_bytes(rows(100, 101))
    gauge.start(*flags)
    mesh.until_reads("gauge/level.csv", rows(100, 101))
    read = mesh.read("gauge/level.csv")
    verdict(b"conflicting" not in read.stderr, f"the read gave {said(read)}")
