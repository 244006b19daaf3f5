"""A logger adds numbered rows with no date to `level.csv`. Once, the file is replaced by a faithful copy of itself, as `sed -i`
or an editor does, and the logger goes on. The gateway takes that for a new log, and lists every earlier row twice.

Right: there is one file, with each row once. With --control the rows have dates.
"""

# Play: 20 s, steady

import os
import shutil
import time

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    log = mesh.folder() / "level.csv"
    gauge.start("--watch", log.parent, "--watch-interval", "1s", "--watch-gather-for", "0s")

    def add(numbers):
        with open(log, "a") as file:
            file.writelines(
                f"{it + 1000 if FAULT else f'2027-01-10T12:{it:02}:00'},{it * 7 % 13}.5\n" for it in numbers
            )
        until(lambda: gauge.call("sync") and mesh.read("gauge/level.csv").stdout == log.read_bytes(), "no rows arrive")

    for first in range(0, 45, 15):
        add(range(first, first + 15))
    os.rename(shutil.copy(log, log.with_suffix(".tmp")), log)
    add(range(45, 50))
    time.sleep(5)
    gauge.call("sync")
    out = mesh.root / "out"
    read = mesh.admin.call("get", "-r", "gauge/", "-o", out, check=False)
    files = {it.name: len(it.read_bytes().splitlines()) for it in out.rglob("*.csv")}
    verdict(
        files == {"level.csv": 50},
        f"the logger wrote 50 rows, and get -r gives {files}, with exit {read.returncode} and {read.stderr[:200]}",
    )
