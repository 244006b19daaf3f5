"""Once a logger's clock has been reset to 2000, `rows --last 1` gives the reading from before that, with exit 0 and no warning.

The ten rows that have come since sort first, and the warning of an unset clock is given only with --since or --until.
So the manual's Grafana recipe shows the old level for as long as the clock stays unset. For the same reason `--gaps`
says `unheard` of the station, and later `never_recorded`, of rows that have arrived.

It breaks P29 (a wrong clock costs at most a wrong guess, with a warning), P171 and Q17. Right: the last row that the logger
wrote, or a warning. With --control the clock stays right.
"""

# Play: 10 s, steady

import datetime
import json

from ..mesh import Mesh
from ..outcome import FAULT, verdict


def rows(start, count, level):
    return "".join(f"{start + datetime.timedelta(hours=it)},{level}\n" for it in range(count))


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log = mesh.folder() / "level.csv"
    log.write_text("time,Level\n" + rows(datetime.datetime(2026, 11, 1), 48, 0.45))
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    with open(log, "a") as file:
        file.write(rows(datetime.datetime(2000, 1, 1) if FAULT else datetime.datetime(2026, 11, 3), 10, 2.31))
    gauge.call("sync")

    run = mesh.admin.call("rows", "*/level*", "--columns", "Level", "--last", "1", "--json", check=False)
    levels = [json.loads(it)["Level"] for it in run.stdout.splitlines()]
    verdict(
        levels == [2.31] or run.returncode == 3 or bool(run.stderr.strip()),
        f"the last ten rows say 2.31, and `rows --last 1` gives {run.stdout.decode()} with exit {run.returncode} and no warning",
    )
