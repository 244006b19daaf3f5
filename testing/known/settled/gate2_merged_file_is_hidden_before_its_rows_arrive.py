"""Replicated rows vanish from every read by name, with no warning, while the file that took them up is still on the
gateway.

The logger appends today.csv to year.csv and deletes it, as READING.md describes. All of today.csv is replicated and
announced. The gateway saves the new end of year.csv, which is bulky, and then a small object that hides today.csv. The
small one overtakes the bulky one, which here waits for the budget's reserve, perhaps until next month. Meanwhile `get
-r` exits 0 with no warning and lacks the rows, and `get today.csv` says "not found".

--hold-back has year.csv held back instead of a budget, and any size will then do. --slow has no setting but a slow
link. --trim has the logger keep only the last rows of one log, with `tail` and `mv`: the gateway saves the earlier rows
again as a file of their own, and hides the log in the same way.

It breaks "Announced" (P31 to P33, P42) and P60. Right: today.csv stays listed until the other's part has arrived, or
the read warns or exits 3. --control leaves out the budget, the pattern and the slow link.
"""

# Play: 15 s, race

import os
import random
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
is_trim, count = "--trim" in sys.argv, 20 if "--hold-back" in sys.argv else 1440
if not is_trim:
    gauge.add("year.csv", HEADER + rows(0, 100))
confirmed = []
for hour in range(6):
    confirmed += (more := rows(100 + hour * count, count)).splitlines()
    gauge.add("today.csv", more)
    gauge.sync(0.4)


def lacking():
    files, code, warnings = gauge.mirror()
    have = {line for data in files.values() for line in data.decode().splitlines()}
    return sum(row not in have for row in confirmed), sorted(files), code, warnings


if lacking()[0]:
    print("set-up failed: the rows did not arrive")
    sys.exit(2)
spent = sum(status("gauge")["link"][way] for way in ("sent", "received"))
gauge.stop()
hindrance = ["--monthly-budget", spent + 60_000]
if "--hold-back" in sys.argv:
    hindrance = ["--hold-back", "year.csv"]
if "--slow" in sys.argv:
    hindrance = ["--rate-limit", 4000]
gauge.start(*hindrance if FAULT else [])
gauge.sync()

if is_trim:
    (gauge / "today.tmp").write_text("".join(row + "\n" for row in confirmed[-100:]))
    os.rename(gauge / "today.tmp", gauge / "today.csv")
else:
    gauge.add("year.csv", (gauge / "today.csv").read_bytes())
    (gauge / "today.csv").unlink()
for _ in range(20):
    time.sleep(1)
    missing, names, code, warnings = lacking()
    if is_wrong := missing and code == 0 and not warnings:
        break
verdict(
    is_wrong,
    f"get -r exits {code} with {len(warnings)} warnings, gives {names}, and lacks {missing} of {len(confirmed)} announced rows; get today.csv says {gauge.get('today.csv')[2][:60]!r}",
)
