"""Under `--watch-delete`, a binary `.dat` grows, is padded with zeros, and is deleted. The logger writes another in its
place. The name reads as both, one after the other, with no warning.

Right: the new file alone, or a warning, as when there is no padding (--control).
"""

import random

from ..mesh import Mesh, append
from ..outcome import FAULT, is_honest, said, until, verdict

NAME = "gauge/burst.dat"
samples, padding = random.Random(1).randbytes, bytes(5000 if FAULT else 0)

with Mesh() as mesh:
    (gauge,), file, old = mesh.usual(), mesh.folder() / "burst.dat", b""
    flags = "--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s", "--watch-delete"
    gauge.start(*flags)
    for _ in range(3):
        burst = samples(3000)
        append(file, burst)
        old += burst
        mesh.until_reads(NAME, old)
    append(file, padding)
    gauge.restart(*flags, "--watch-finished-after", "2s")
    until(lambda: not file.exists(), "the file is not deleted")
    new = samples(8000) + padding
    (mesh.root / "next").write_bytes(new)
    (mesh.root / "next").rename(file)
    until(lambda: mesh.read(NAME).stdout.endswith(new), "the new file is not saved")
    read = mesh.read(NAME)
    verdict(is_honest(read, new), f"the read gave {said(read)}", is_race=True)
