"""A logger writes a table of ended rows anew every 4.2 s, and the gateway scans every 3 s. So a scan sees each table whole. `watch-logs`
declares it. But the first scan of each new table is put off, and keeps nothing. A table that no second scan sees is lost, with no alert.

Right: each ended row is saved by the first scan that sees it. With --control each table stays for two scans.
"""

# Play: 60 s, race

import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict

TABLES = 10


def table(hour):
    return "time,level\n" + "".join(f"2027-01-10T{hour:02}:{it:02}:00,{hour}.{it:02}\n" for it in range(0, 60, 5))


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "3s", "--watch-logs", "table.csv")
    for hour in range(TABLES):
        (logger / "table.csv").write_text(table(hour))
        time.sleep(4.2 if FAULT else 7.5)
    synced = gauge.call("sync", check=False)
    read = mesh.admin.call("get", "-r", "--stale", "gauge/", "-o", mesh.root / "copy", check=False)
    got = [path.read_text() for path in (mesh.root / "copy").rglob("*.csv")]
    lost = [hour for hour in range(TABLES) if table(hour) not in got]
    verdict(
        not lost,
        f"the tables {lost} of {TABLES} are lost; sync exits {synced.returncode}, get -r says {read.stderr[:200]}, "
        f"and the alerts are {alerts(gauge)}",
    )
