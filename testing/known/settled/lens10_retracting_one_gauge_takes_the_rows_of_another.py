"""Retracting a broken rain gauge's log takes 90 of 100 honest rows out of the other gauge's table, though that has its own pattern.

`south.csv` is stuck at 0.0, and an admin retracts it. `rows '*/north*'` then lacks every dry hour of `north.csv`, and exits
0, since each retracted file of the station is compared whatever the pattern. The warning says that `get` of that file tells
how to end it, and `get` says nothing. `settle` of the retracted log's last part ends it only until that log's next row.

It breaks P171 (exit 0 only with every announced row) and ROWS.md ("give two instruments two patterns"). Right: all of
north's rows, or exit 3, or a cure that lasts. With --control the two gauges' columns have different names.
"""

# Play: 10 s, steady

import datetime
import re

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict


def rows(hours, is_stuck):
    rain = lambda hour: 0.0 if is_stuck or hour % 10 else 0.2
    return "".join(f"{datetime.datetime(2026, 11, 1) + datetime.timedelta(hours=it)},{rain(it)}\n" for it in hours)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, folder = mesh.admin, mesh.folder()

    def add(hours):
        for name in "north.csv", "south.csv":
            with open(folder / name, "a") as file:
                file.write(rows(hours, name == "south.csv"))
        gauge.call("sync")

    def ask():
        run = admin.call("rows", "*/north*", check=False)
        return run, len(run.stdout.splitlines()) - 1

    (folder / "north.csv").write_text("time,rain\n")
    (folder / "south.csv").write_text("time,rain\n" if FAULT else "time,south_rain\n")
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    add(range(100))
    setup(ask()[1] == 100, "the rows do not arrive")
    admin.call("retract", "gauge/south.csv")
    first, first_count = ask()

    # The admin tries what the warning advises, and then the only id that could be meant.
    advice = admin.call("get", "gauge/north.csv", check=False).stderr.decode() + first.stderr.decode()
    ids = re.findall(r"settle ([0-9a-f]{64})", advice)
    for id in ids or [it["id"] for it in admin.lines("ls", "--objects", "gauge/south.csv")]:
        admin.call("settle", id, check=False)
    settled_count = ask()[1]
    add(range(100, 102))
    last, last_count = ask()
    verdict(
        last_count == 102 or last.returncode == 3,
        f"`rows '*/north*'` gives {first_count} of 100 rows, `get` names {len(ids)} ids to settle, settling gives "
        f"{settled_count}, and after two more rows it gives {last_count} of 102: {said(last)}",
    )
