"""`rows --last 1 --follow` prints a log's whole history again when an admin retracts its newest rows, or removes its gateway.

The follower knows a file only if that has grown. One that is shorter is taken for new, from its first row. So the
manual's flood alarm, whose admin retracts one false reading, announces each flood that the log has ever had.
With --theft the newest rows become suspect instead.

It breaks P170 (each dated row once) and Q19 (each new reading). Right: no row twice, and none from before the start.
With --control nothing is retracted.
"""

# Play: 15 s, steady

import datetime
import json
import sys

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within

HEADER = "time,number\n"


def rows(hours):
    return "".join(f"{datetime.datetime(2026, 10, 1) + datetime.timedelta(hours=it)},{it}\n" for it in hours)


with Mesh() as mesh:
    gauge, weir = mesh.usual(gateways=("gauge", "weir"))
    admin, log, printed = mesh.admin, mesh.folder() / "level.csv", mesh.root / "printed"

    def followed(station="gauge"):
        lines = map(json.loads, printed.read_text().split("\n")[:-1])
        return [it["number"] for it in lines if it["station"] == station]

    log.write_text(HEADER + rows(range(1000)))
    admin.start()
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    with open(printed, "w") as output:
        follower = admin.spawn("rows", "*/level*", "--last", "1", "--follow", "--json", stdout=output)
    until(followed, "the follower does not begin")
    for hour in 1000, 1001:
        with open(log, "a") as file:
            file.write(rows([hour]))
        gauge.call("sync")
        until(lambda: hour in followed(), "the follower does not print a new row")

    *_, before, last = [it["id"] for it in admin.lines("ls", "--objects", "gauge/")]
    if FAULT and "--theft" in sys.argv:
        admin.call("remove", "gauge", "--trust-through", before, "--yes")
    elif FAULT:
        admin.call("retract", last)
    # Once another station's row is printed, the follower has seen the change.
    weir.put("level.csv", (HEADER + rows([0])).encode(), "--wait")
    until(lambda: followed("weir"), "the follower has stopped")
    within(2, lambda: len(followed()) > 3)
    follower.kill()
    got = followed()
    verdict(got == [999, 1000, 1001], f"the follower printed {len(got)} rows and not 3: {got[:6]} and so on")
