"""A logger empties its file and writes it again, as it always does. If its gateway is being restarted just then, with no
power cut and the same card, reads warn of a conflicting version, and S3 refuses the file until an admin acts. That breaks
"restarting a node may cost time, but never a right answer" (B14).

Right: it reads as the new file, with no warning, as it does if the gateway keeps running (--control).
"""

from ..mesh import Mesh, rows
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "level.csv"
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
    file.write_bytes(rows(0, 5))
    gauge.start(*flags)
    mesh.until_reads("gauge/level.csv", rows(0, 5))
    if FAULT:
        gauge.stop()
    file.write_bytes(rows(100, 101))
    if FAULT:
        gauge.start(*flags)
    mesh.until_reads("gauge/level.csv", rows(100, 101))
    read = mesh.read("gauge/level.csv")
    verdict(b"conflicting" not in read.stderr, f"the read gave {said(read)}")
