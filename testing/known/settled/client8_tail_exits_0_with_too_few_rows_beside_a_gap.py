"""`tail -n 100` exits 0 with one row when the other 99 lie in a gap, though `get` of the same bytes exits 3.

After an outage the newest row overtakes the backlog. `tail` takes the end of the gap for the start of the file, and
only warns. A script that sums the last hundred rows, and goes by the exit code, gets one.

It breaks P39 (a gap makes the read exit 3, unless `--stale`), P108, and the stronger P31 ("a read that may be short or
old exits 3, because scripts do not read warnings"). Right: a hundred rows, or exit 3. With --control the backlog
arrives first.
"""

# Play: 15 s, race

import random
import subprocess
import sys
import time

from _client import QUICK, log
from _mesh import FAULT, PROGRAM, ROOT, RUNNING, bm, csv, mesh, radio, settle, start, verdict, within

mesh()
proxy, link = radio(20, 100_000 if FAULT else 10_000_000)
start("gauge", *QUICK, "--proxy", proxy)
log("level.csv", csv(0, 3))
settle()
link("down")
log("level.csv", "".join(f"{row},{random.randbytes(30).hex()}\n" for row in csv(3, 8000).splitlines()))
time.sleep(3)
log("level.csv", csv(8003, 1))
time.sleep(1)
link("up")
RUNNING["sync"] = subprocess.Popen(
    [PROGRAM, "--dir", ROOT / "gauge", "sync"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)
if not FAULT:
    RUNNING["sync"].wait()
if not within(60, lambda: b",8003," in bm("ada", "tail", "-n", "1", "gauge/level.csv", check=False).stdout):
    print("set-up failed: the last row does not arrive")
    sys.exit(2)
link("down")
tail = bm("ada", "tail", "-n", "100", "gauge/level.csv", check=False)
get = bm("ada", "get", "--range", "-8000", "gauge/level.csv", check=False)
count = len(tail.stdout.splitlines())
print("tail said:", tail.stderr.decode().strip())
verdict(
    count < 100 and tail.returncode == 0,
    f"tail -n 100 gave {count} rows and exits {tail.returncode}; get --range -8000 exits {get.returncode}",
)
