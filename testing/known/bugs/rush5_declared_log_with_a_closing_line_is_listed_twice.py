"""A logger keeps `END` after the last row of `level.csv`, and writes each new row over it. `watch-logs` declares the log. The
gateway takes its first growth for another table, so the first rows are listed twice, and reads warn of half a row.

Right: there is one file, with each row once. With --control the log is not declared.
"""

# Play: 20 s, steady

import time

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict


def rows(first, end):
    return "".join(f"2027-01-10T12:{it:02}:00,1.{it:02}\n" for it in range(first, end)).encode()


with Mesh() as mesh:
    [gauge] = mesh.usual()
    log = mesh.folder() / "level.csv"
    log.write_bytes(rows(0, 10) + b"END")
    declared = ["--watch-logs", "*.csv"] if FAULT else []
    gauge.start("--watch", log.parent, "--watch-interval", "1s", "--watch-gather-for", "0s", *declared)
    for end in 10, 20, 30:
        if end > 10:
            with open(log, "r+b") as file:
                file.seek(-3, 2)
                file.write(rows(end - 10, end) + b"END")
        until(lambda end=end: gauge.call("sync") and rows(0, end) in mesh.read("gauge/level.csv").stdout, "no rows")
    time.sleep(5)
    gauge.call("sync")
    out = mesh.root / "out"
    read = mesh.admin.call("get", "-r", "gauge/", "-o", out, check=False)
    files = {it.name: it.read_bytes().count(b"2027") for it in out.rglob("*.csv")}
    verdict(
        files == {"level.csv": 30},
        f"the logger wrote 30 rows, and get -r gives {files}, with exit {read.returncode} and {read.stderr[:200]}",
    )
