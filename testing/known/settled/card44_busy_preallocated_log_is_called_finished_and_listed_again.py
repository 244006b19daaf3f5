"""A logger fills a preallocated `level.csv`, and closes it after each row. It never pauses for long. Yet once in each
`watch-finished-after` the gateway calls it finished, saves it with its padding, and takes the next row for a new file. So
the one log is listed once more each time, for good, and each copy has all the earlier rows and warns of half a row.

Right: the log is listed once, with each row once. With --control the logger appends, and sets nothing aside.
With --erased the padding is 0xFF, as on flash memory.
"""

# Play: 50 s, steady

import sys
import time

from ..mesh import Mesh
from ..outcome import FAULT, setup, verdict

PADDING = (b"\xff" if "--erased" in sys.argv else b"\0") * (200_000 if FAULT else 0)

with Mesh() as mesh:
    [gauge] = mesh.usual()
    log, written = mesh.folder() / "level.csv", b"time,record,level\n"
    log.write_bytes(written + PADDING)
    gauge.start("--watch", log.parent, "--watch-interval", "1s", "--watch-finished-after", "10s")
    for number in range(20):
        row = f"2027-01-10T12:{number:02}:00,{number},1.{number:03}\n".encode()
        with open(log, "r+b") as file:
            file.seek(len(written))
            file.write(row)
        written += row
        time.sleep(2)
    gauge.call("sync")
    read = mesh.admin.call("get", "-r", "--stale", "gauge/", "-o", mesh.root / "copy", check=False)
    copies = {path.name: path.read_bytes() for path in (mesh.root / "copy").rglob("*.csv")}
    setup(copies.get("level.csv", b"").startswith(written), "the log does not arrive")
    times = sum(it.count(b"T12:00:00") for it in copies.values())
    verdict(times == 1, f"the logger has one file, but the first row is in {times}: {sorted(copies)}; {read.stderr[:200]}")
