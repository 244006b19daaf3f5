"""Deleting an old copy of a log makes the live log, which nobody touched, read as that old copy.

A technician makes level.csv again from a copy (`cp start.csv level.csv`), and the logger goes on with it. All its rows
are replicated and announced. Later start.csv is tidied away. The gateway takes that for a move of start.csv *onto*
level.csv, says so in a small object, and saves all the later rows again. Those are bulky, and wait for the budget's
reserve. Meanwhile `get level.csv` exits 0, with no warning, and gives only the first rows. --slow has a slow link, and
no budget.

It breaks "Announced" (P31, P42), P59 and P58 ("never repeated": the whole log crosses the radio again). Right:
level.csv keeps all its rows. --control keeps start.csv.
"""

# Play: 15 s, race

import random
import shutil
import sys
import time

from _gate import HEADER, Station
from _mesh import FAULT, mesh, status, verdict

draw = random.Random(1)


def rows(first, count):
    stamp = lambda i: time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 10 * i))
    return "".join(
        f"{stamp(i)},{i}," + ",".join(f"{draw.uniform(0, 1000):.4f}" for _ in range(8)) + "\n"
        for i in range(first, first + count)
    )


mesh()
gauge = Station().start()
gauge.add("start.csv", HEADER + rows(0, 10))
gauge.sync()
shutil.copy(gauge / "start.csv", gauge / "level.csv")
for hour in range(10):
    gauge.add("level.csv", rows(10 + 720 * hour, 720))
    gauge.sync(0.4)
whole = (gauge / "level.csv").read_bytes()
if gauge.get("level.csv")[0] != whole:
    print("set-up failed: the rows did not arrive")
    sys.exit(2)
spent = status("gauge")["link"]["spent"]
gauge.stop()
gauge.start(*["--rate-limit", 4000] if "--slow" in sys.argv else ["--monthly-budget", spent + 60_000])
gauge.sync()

if FAULT:
    (gauge / "start.csv").unlink()
for _ in range(10):
    time.sleep(1)
    data, code, said = gauge.get("level.csv")
    if data != whole:
        break
verdict(
    data != whole,
    f"get level.csv exits {code}, says {said!r}, and gives {len(data.splitlines())} of its {len(whole.splitlines())} announced lines",
)
