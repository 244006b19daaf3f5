"""A laptop that read a log when it had one row gives its later levels as text, and one that did not gives them as numbers.

The log has decimal commas, and its first reading is NAN. The cache keeps that row as the file's first stretch, and each
later read works out the header from that stretch alone. So `2,310` stays "2,310", and the manual's flood alarm, which
takes only numbers, lets the flood pass. With the cache deleted, the same query gives 2.31.

It breaks P170 (true values) and Q19. Right: 2.31 from the follower and from the query. With --control nothing is read
until the log has all but its last row.
"""

# Play: 10 s, steady

import json
import shutil
import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, setup, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, log, printed = mesh.admin, mesh.folder() / "level.csv", mesh.root / "printed"
    query = "rows", "*/level*", "--columns", "Level", "--last", "1"

    def add(text):
        with open(log, "a") as file:
            file.write(text)
        gauge.call("sync")

    def followed():
        return [json.loads(it) for it in printed.read_text().split("\n")[:-1]]

    def follow():
        with open(printed, "w") as output:
            follower = admin.spawn(*query, "--follow", "--json", stdout=output, stderr=subprocess.DEVNULL)
        until(followed, "the follower does not begin")
        return follower

    admin.start()
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    add("time;Level\n2026-11-01 00:00;NAN\n")
    alarm = follow() if FAULT else None
    add("".join(f"2026-11-01 {hour:02}:00;0,4{hour:02}\n" for hour in range(1, 20)))
    alarm = alarm or follow()
    add("2026-11-01 20:00;2,310\n")
    until(lambda: followed()[-1]["time"] == "2026-11-01T20:00:00", "the follower does not print the last row")
    alarm.kill()

    levels = {"the follower": followed()[-1]["Level"], "the query": admin.lines(*query)[0]["Level"]}
    shutil.rmtree(admin.dir / "row-times", ignore_errors=True)
    setup(admin.lines(*query)[0]["Level"] == 2.31, "the log is not understood even with no cache")
    verdict(set(levels.values()) == {2.31}, f"the level is 2.31 with no cache, and with it {levels}")
