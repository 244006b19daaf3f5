"""A gateway that a timer switches off after each visit never uses up its monthly budget.

What the link has cost is written to the card once an hour, at a clean stop, and after each hundredth of the budget. A
solar station that boots, sends its readings, and loses power within the hour does none of these, so each boot begins
from the same count. `status` goes on showing that count, no alert comes, and the gateway sends data far beyond its
budget.

It breaks P10 and P138. Right: data stops at about the budget. --control stops the node cleanly each time.
"""

# Play: 25 s, race

import os
import signal

from _mesh import FAULT, ROOT, bm, mesh, start, status, stop, verdict

BUDGET = 5_000_000
FLAGS = ["--monthly-budget", BUDGET, "--priority-normal", "*"]
mesh()
start("gauge", *FLAGS)
bm("gauge", "put", "--wait", "--name", "earlier", "-", data=os.urandom(BUDGET * 95 // 100))
used = status("gauge")["link"]["spent"]
stop("gauge")

for boot in range(40):
    (ROOT / "gauge/run/socket").unlink(missing_ok=True)
    start("gauge", *FLAGS)
    bm("gauge", "put", "--name", f"readings-{boot}", "-", data=os.urandom(30_000))
    sync = bm("gauge", "sync", "--timeout", "30s", check=False)
    link = status("gauge")["link"]
    used += link["sent"] + link["received"]
    stop("gauge", signal.SIGKILL if FAULT else signal.SIGTERM)
    if sync.returncode:
        break
verdict(
    used > BUDGET * 1.1,
    f"after {boot + 1} boots the link has carried {used / BUDGET:.0%} of the budget, status says {link['spent'] / BUDGET:.0%}, and sync exits {sync.returncode}",
)
