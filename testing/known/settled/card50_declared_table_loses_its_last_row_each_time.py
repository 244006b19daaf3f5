"""A logger writes `table.csv` whole, with no line ending after its last row, as `"\\n".join(rows)` does. `watch-logs` declares it, as
the manual says. Each table stays unchanged for many scans before the next takes its place. From the second table on, the last row of
each is lost. The tables are listed, and `get -r` and `rows` give them with exit 0, no warning and no alert.

Right: each last row arrives, as the first table's does. With --control the last rows have endings.
"""

# Play: 50 s, steady

import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, setup, verdict, within

TABLES = 5


def rows(hour):
    return [f"2027-01-10T{hour:02}:{minute:02}:00,{10 + hour}.{minute:02}" for minute in range(0, 60, 5)]


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-logs", "table.csv")
    for hour in range(TABLES + 1):
        (logger / "table.csv").write_text("\n".join(["time,level", *rows(hour)]) + ("" if FAULT else "\n"))
        time.sleep(5)
        gauge.call("sync")

    def lost():
        global read, got
        gauge.call("sync")
        read = mesh.admin.call("get", "-r", "gauge/", "-o", mesh.root / "copy", check=False)
        if read.returncode:
            mesh.admin.call("get", "-r", "--stale", "gauge/", "-o", mesh.root / "copy", check=False)
        got = "\n".join(path.read_text() for path in (mesh.root / "copy").rglob("*.csv"))
        return [row for hour in range(TABLES) for row in rows(hour) if row not in got]

    within(15, lambda: not lost())
    missing = lost()
    setup(all(rows(hour)[0] in got for hour in range(TABLES)), "some table does not arrive at all")
    table = mesh.admin.call("rows", "--unended", "gauge/table*", check=False)
    verdict(
        not missing,
        f"these rows of {TABLES} earlier tables are in no file: {missing}. get -r exits {read.returncode} with "
        f"{read.stderr[:200]}, rows exits {table.returncode} with {table.stderr[:200]}, and the alerts are {alerts(gauge)}",
    )
