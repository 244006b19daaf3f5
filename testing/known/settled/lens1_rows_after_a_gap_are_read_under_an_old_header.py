"""`rows` gives the water's temperature as the river's level, with exit 0 and no warning, while a backlog has a log's new header.

During an outage the logger gets a new program, and writes a new header into its log. The newest rows overtake the
backlog. `rows` reads them under the last header before the gap, and tells of the gap only if the period meets it. So
`--last 1` and `--since` give Level = 19.5 for a river at 0.45. The manual's flood alarm prints that too, and never
prints the true row. With --wide the new header has one more column: the follower then drops those rows for good.

It breaks P170 (each row with its true values), Q6 and Q19. Right: the true values, or exit 3; and a follower that has
each row with its true values once the backlog is in. With --control the backlog arrives before anything is read.
"""

# Play: 30 s, race

import datetime
import json
import random
import subprocess
import sys

from ..links import Link
from ..mesh import Mesh, held
from ..outcome import FAULT, race, until, verdict, within

IS_WIDE = "--wide" in sys.argv
OLD_HEADER = "time,Level,BattV,note\n"
NEW_HEADER = "time,WaterT,Level,BattV,note\n" if IS_WIDE else "time,WaterT,Level,note\n"
OLD, NEW = "0.45,12.9", "19.5,0.45,12.9" if IS_WIDE else "19.5,0.45"
NEWEST = range(6000, 6003)


def when(minute):
    return datetime.datetime(2026, 11, 1) + datetime.timedelta(minutes=minute)


def rows(minutes, values):
    return "".join(f"{when(it)},{values},x{random.randbytes(40).hex()}\n" for it in minutes)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    laptop, link, log = mesh.admin, Link().guard(gauge), mesh.folder() / "level.csv"
    printed = mesh.root / "printed"
    watching = "--watch", log.parent, "--watch-gather-for", "0s", "--watch-interval", "1s"

    def save(text):
        before = held(gauge)
        with open(log, "a") as file:
            file.write(text)
        until(lambda: held(gauge) > before, "the gateway does not save its log")

    def followed():
        return [json.loads(line) for line in printed.read_text().split("\n")[:-1]]

    def ask(*flags):
        run = laptop.call("rows", "*/level*", "--columns", "Level", "--json", *flags, check=False)
        return run, [json.loads(line) for line in run.stdout.splitlines()]

    log.write_text(OLD_HEADER + rows(range(5), OLD))
    laptop.start()
    gauge.start(*watching, *(["--rate-limit", "10kB"] if FAULT else []))
    gauge.call("sync")
    with open(printed, "w") as output:
        alarm = laptop.spawn("rows", "*/level*", "--columns", "Level", "--last", "1", "--follow", "--json", stdout=output)
    until(followed, "the follower does not begin")

    if FAULT:
        link.cut()
    save(rows(range(5, 2000), OLD))
    save(NEW_HEADER + rows(range(2000, NEWEST.start), NEW))
    save(rows(NEWEST, NEW))
    link.up = True
    sync = gauge.spawn("sync", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if FAULT:
        has_gap = lambda: b"have not arrived" in ask()[0].stderr
        race(within(60, has_gap), "the newest rows do not overtake the backlog")
        link.cut()
    else:
        sync.wait()

    wrong = []
    for flags in ["--last", "1"], ["--since", str(when(NEWEST[-1]))]:
        run, table = ask(*flags)
        if run.returncode == 0 and any(it["Level"] != 0.45 for it in table):
            wrong.append(f"`rows {' '.join(flags)}` exits 0 with {table} and the warnings {run.stderr.decode()!r}")

    # The follower has its turn, and then the backlog arrives.
    within(10, lambda: len(followed()) > 1)
    gauge.stop()
    sync.kill()
    link.up = True
    gauge.start(*watching)
    gauge.call("sync")
    run, table = ask()
    race(run.returncode == 0 and len(table) == NEWEST.stop, "the backlog does not arrive")
    true = {(it["time"], it["Level"]) for it in table[4:]}
    got = lambda: {(it["time"], it["Level"]) for it in followed()}
    if not within(30, lambda: true <= got()):
        wrong.append(f"the follower never prints {sorted(true - got())[:3]}")
    if got() - true:
        wrong.append(f"the follower printed {sorted(got() - true)[:3]}")
    alarm.kill()
    verdict(not wrong, "; ".join(wrong), is_race=FAULT)
