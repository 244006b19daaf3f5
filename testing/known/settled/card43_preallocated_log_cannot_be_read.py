"""A logger sets 32 MiB aside for `level.csv` with `fallocate`, keeps it open, and fills it row by row. Every row is saved, and
`sync` exits 0. But each part says that more of the file follows, so `get`, `get -r` and `rows` exit 3 with "only the start of a
longer file, whose rest has not arrived". That lasts until less than 16 MiB is left to fill.

Right: `get` and `rows` give the rows, and exit 0. With --control the logger sets only 8 MiB aside.
With --fast it sets 256 MiB aside, and writes 20 rows a second. The gateway then scans without pause, and `sync` never ends.
"""

# Play: 30 s, steady

import os
import sys
import time
from subprocess import DEVNULL

from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, verdict, within


def rows(first, count):
    return "".join(f"2027-01-10T{it // 60:02}:{it % 60:02}:00,{it},1.{it:03}\n" for it in range(first, first + count))


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "1s")
    with open(logger / "level.csv", "wb", buffering=0) as log:
        is_fast = "--fast" in sys.argv
        os.posix_fallocate(log.fileno(), 0, (8 if not FAULT else 256 if is_fast else 32) << 20)
        if is_fast:
            log.write(rows(0, 10).encode())
            syncing, count = gauge.spawn("sync", "--timeout", "45s", stdout=DEVNULL, stderr=DEVNULL), 10
            while syncing.poll() is None:
                log.write(rows(count % 1440, 1).encode())
                count += 1
                time.sleep(0.05)
            verdict(syncing.returncode == 0, f"sync exits {syncing.returncode} after 45 s")
        written = b""
        for text in ("time,record,level\n" + rows(0, 100), rows(100, 100)):
            written += text.encode()
            log.write(text.encode())
            gauge.call("sync")

        def is_read():
            global file, table
            gauge.call("sync")
            file = mesh.admin.call("get", "gauge/level.csv", check=False)
            table = mesh.admin.call("rows", "gauge/level.csv", check=False)
            return (file.returncode, file.stdout.rstrip(b"\0"), table.returncode) == (0, written, 0)

        is_right = within(20, is_read)
        verdict(
            is_right,
            f"sync exits 0 with the alerts {alerts(gauge)}, but get gives {said(file)}; rows exits {table.returncode}",
        )
