"""While a gateway is off, each of 24 logs gains 1.7 MB, and is rotated and gzipped. At its next start the gateway holds all their unsaved
rows in memory at once, twice over, and takes about 100 MiB.

Right: it stays within 32 MiB. With --control the logs are rotated and not compressed.
With --unended the folder has 8,000 tables that end in a wide row with no ending. Those rows are all kept in memory.
"""

# Play: 60 s, steady

import gzip
import sys
import time
from pathlib import Path

from ..mesh import Mesh
from ..outcome import FAULT, verdict

HEADER, LOGS = b"time,record,sensor\n", 24


def rows(sensor, first, count):
    clock = lambda it: f"2027-01-10T{it // 3600:02}:{it // 60 % 60:02}:{it % 60:02}"
    return "".join(f"{clock(it)},{it},{sensor}\n" for it in range(first, first + count)).encode()


def add(path, data):
    with open(path, "ab") as file:
        file.write(data)


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    flags, logs = ("--watch", logger, "--watch-interval", "1s"), [logger / f"{it}.csv" for it in range(LOGS)]
    if "--unended" in sys.argv:
        for number in range(8000):
            add(logger / f"{number}.csv", HEADER + rows(0, number, 1)[:-1] + b",1.25" * 700 + (b"" if FAULT else b"\n"))
    else:
        gauge.start(*flags)
        for first, count in ((0, 200), (200, 10)):
            for sensor, log in enumerate(logs):
                add(log, (b"" if first else HEADER) + rows(sensor, first, count))
            gauge.call("sync")
        gauge.stop()
        for sensor, log in enumerate(logs):
            add(log, rows(sensor, 210, 60_000))
            rotated = log.rename(f"{log}.1")
            if FAULT:
                Path(f"{rotated}.gz").write_bytes(gzip.compress(rotated.read_bytes(), 1))
                rotated.unlink()
            log.write_bytes(HEADER)
    gauge.start(*flags)
    time.sleep(5)
    gauge.call("sync")
    status = Path(f"/proc/{gauge.process.pid}/status").read_text()
    peak_mib = int(status.split("VmHWM:")[1].split()[0]) >> 10
    verdict(peak_mib <= 32, f"the gateway has taken {peak_mib} MiB")
