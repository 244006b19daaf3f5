"""A logger writes `level-DAY.csv`, and keeps `current.csv` as a hard link to it, as `rotatelogs -L` does. The gateway saves today's rows
only as `current.csv`. So today's log is "not found", and `rows 'gauge/level-*.csv'` exits 0 without today, with no warning.

Right: the log reads under its own name, or the read says where its rows are. With --control the link is symbolic.
"""

# Play: 30 s, steady

import os

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict, within

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "1s")
    for day in (10, 11):
        log = logger / f"level-{day}.csv"
        log.write_text("time,level\n")
        (os.link if FAULT else os.symlink)(log, logger / ".link")
        (logger / ".link").rename(logger / "current.csv")
        for hour in range(3):
            with open(log, "a") as file:
                file.write(f"2027-01-{day}T{hour:02}:00:00,{day}.{hour}\n")
            gauge.call("sync")

    def is_right():
        global table
        gauge.call("sync")
        table = mesh.admin.call("rows", "gauge/level-*.csv", check=False)
        return table.stdout.count(b"\n") == 7 or table.returncode == 3 or b"current.csv" in table.stderr

    within(15, is_right)
    read, count = mesh.admin.call("get", "gauge/level-11.csv", check=False), table.stdout.count(b"\n") - 1
    verdict(is_right(), f"rows exits {table.returncode} with {count} of 6 rows and {table.stderr}; get gives {said(read)}")
