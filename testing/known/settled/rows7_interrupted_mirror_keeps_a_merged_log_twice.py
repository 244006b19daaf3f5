"""A `get -r` that is interrupted leaves a merged log in the mirror under a made-up name, so its rows are there twice
for good, in silence.

A logger appends today.csv to year.csv and begins today.csv again. `get -r` first renames its old copy to
today~HEX.csv, and means to delete that at the end of the pass. It is stopped while it fetches. Its pattern names
today.csv, and so does not match the made-up name. The next run exits 0 and says nothing, but today~HEX.csv, which no
listing has, stays beside the year.csv that has all its rows. 3246982c ends with each row once.

It breaks P42 and READING.md ("It names each copy ... that it has left alone though that is no longer current").
Right: the next run deletes that copy, or names it. --control lets the run end.
"""

# Play: 20 s, race

import collections
import os
import signal
import subprocess
import sys
import time

from _gate import HEADER, Station
from _mesh import FAULT, PROGRAM, ROOT, bm, csv, mesh, verdict

mesh()
gauge, out = Station().start(), ROOT / "mirror"
gauge.add("year.csv", HEADER + csv(0, 300))
gauge.add("today.csv", HEADER + csv(300, 200))
gauge.sync()
bm("ada", "get", "-r", "gauge/{today.csv,year.csv,camera}", "-o", out)

gauge.add("year.csv", csv(300, 200))
(gauge / "today.csv").unlink()
gauge.sync()
gauge.add("today.csv", HEADER + csv(500, 10))
for number in range(20):
    gauge.add(f"camera/{number:02}.jpg", os.urandom(1_000_000))
gauge.sync()

run = subprocess.Popen(
    [PROGRAM, "--dir", ROOT / "ada", "get", "-r", "gauge/{today.csv,year.csv,camera}", "-o", out],
    stdout=subprocess.DEVNULL,
)
while FAULT and run.poll() is None and not (out / "gauge/camera/00.jpg").exists():
    time.sleep(0.001)
if FAULT:
    run.send_signal(signal.SIGTERM)
if (run.wait() != 0) != FAULT:
    print("set-up failed: the run ended with", run.returncode)
    sys.exit(2)

again = bm("ada", "get", "-r", "gauge/{today.csv,year.csv,camera}", "-o", out, check=False)
copies = sorted((out / "gauge").glob("*.csv"))
counts = collections.Counter(row for path in copies for row in path.read_text().splitlines()[1:])
twice = sum(count > 1 for count in counts.values())
verdict(
    twice and not again.stderr,
    f"the next get -r exits {again.returncode} and says {again.stderr!r}; {twice} rows are there twice, in {[it.name for it in copies]}",
)
