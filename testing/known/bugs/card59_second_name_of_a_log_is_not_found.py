"""A logger writes `level-DAY.csv`, and keeps `current.csv` as a hard link to it. The gateway saves a log under one name, so
`current.csv` is "not found", and nothing says where its rows are.

Right: both names read, or the read says where the rows are. With --control `current.csv` is a copy.
"""

# Play: 30 s, steady

import os
import shutil

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict, within

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "1s")
    for day in (10, 11):
        log = logger / f"level-{day}.csv"
        log.write_text("time,level\n")
        (os.link if FAULT else shutil.copy)(log, logger / ".link")
        (logger / ".link").rename(logger / "current.csv")
        for hour in range(3):
            with open(log, "a") as file:
                file.write(f"2027-01-{day}T{hour:02}:00:00,{day}.{hour}\n")
            gauge.call("sync")

    def is_right():
        global read
        gauge.call("sync")
        read = mesh.admin.call("get", "gauge/current.csv", check=False)
        return read.stdout == log.read_bytes() or b"level-11.csv" in read.stderr

    FAULT or shutil.copy(log, logger / "current.csv")
    verdict(within(10, is_right), f"get gives {said(read)}")
