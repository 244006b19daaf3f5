"""With a librarian, a short loss of the laptop's link makes `rows --last 1 --follow` print the station's whole history again.

The laptop reads through the librarian's index, so its own catalog has nothing of the station. If the link drops after the
roll call of a pass, the listing has no files, and a doubt about that one station. The follower takes that for the truth and
forgets every file. When the link is back it prints all 1,500 old rows as news, so the manual's flood alarm announces every
past flood. `rows -o FOLDER/ --follow` deletes all its months meanwhile. Each laptop's link is cut after another number of
bytes. With --stale, which is given to the followers too, the link may drop at any moment.

It breaks P170 (each row once), P173 (the same with a librarian as without), Q18, Q19 and B14. Right: only the new row is
printed, and the folder keeps its rows. With --control the links stay up.
"""

# Play: 60 s, race

import datetime
import json
import os
import subprocess
import sys
import time

from testing.fleet.samples import tar

from ..links import Link
from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within

STALE = ["--stale"] if "--stale" in sys.argv else []
CUT_AFTER = [0] if STALE else [3200, 3800, 4400]


class BreakingLink(Link):
    """It breaks once so many more bytes have come down."""

    bytes_left = None

    def _take_time(self, size, is_upwards):
        if not is_upwards and self.bytes_left is not None:
            self.bytes_left -= size
            if self.bytes_left < 0:
                self.cut()
                raise EOFError


def rows(hours):
    return "".join(f"{datetime.datetime(2026, 10, 1) + datetime.timedelta(hours=it)},{it}\n" for it in hours)


def followed(laptop):
    return [json.loads(it)["number"] for it in laptop.dir.with_suffix(".out").read_text().split("\n")[:-1]]


def months(laptop):
    return len(list(laptop.dir.with_suffix(".rows").glob("*/*.parquet")))


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, log = mesh.admin, mesh.folder() / "level.csv"
    admin.start()
    alarms = mesh.enrol("analyst", [f"alarm-{it}" for it in CUT_AFTER])
    keepers = mesh.enrol("analyst", [f"keeper-{it}" for it in CUT_AFTER])
    links = [BreakingLink(0.005).guard(it) for it in alarms + keepers]

    log.write_text("time,number\n" + rows(range(1500)))
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("put", "--tar", "-", data=tar({f"camera/{it}.jpg": os.urandom(8) for it in range(20_000)}, time.time()))
    gauge.call("sync")
    admin.call("librarian", "appoint", "admin")
    admin.call("librarian", "update")
    followers = []
    for laptop in alarms + keepers:
        laptop.start()
        flags = ["--last", "1", "--json"] if laptop in alarms else ["-o", f"{laptop.dir.with_suffix('.rows')}/"]
        with open(laptop.dir.with_suffix(".out"), "w") as output:
            followers.append(laptop.spawn("rows", "*/level*", "--follow", *STALE, *flags, stdout=output, stderr=subprocess.DEVNULL))
    until(lambda: all(map(followed, alarms)) and all(months(it) == 3 for it in keepers), "the followers do not begin")
    time.sleep(2)

    for link, count in zip(links, CUT_AFTER * 2):
        link.bytes_left = count if FAULT else None
    with open(log, "a") as file:
        file.write(rows([1500]))
    gauge.call("sync")
    is_emptied = lambda: any(months(it) < 3 for it in keepers)
    was_emptied = within(20, is_emptied)
    # The outage lasts for longer than a read waits.
    time.sleep(15 if was_emptied else 0)
    for link in links:
        link.bytes_left, link.up = None, True
    until(lambda: all(1500 in followed(it) for it in alarms), "a follower does not print the new row")
    for follower in followers:
        follower.kill()
    counts = [len(followed(it)) for it in alarms]
    verdict(
        set(counts) == {2} and not was_emptied,
        f"the followers printed {counts} rows, where 2 are right; a folder lost its months: {was_emptied}",
        is_race=FAULT and not STALE,
    )
