"""A file that must stay listed is hidden by a small version that overtakes the bulky file between them.

The camera's event.jpg is replicated, and is then moved out of the folder, so it "always stays listed". A new event.jpg
is bulky, and waits for the budget's reserve. It is overwritten by a small one, as at night. That says "I am a version
of the last file of this name", and arrives first. So readers take the *first* file for overwritten, and `get -r` exits
0 without it.

With --copytruncate the bulky file is a log's copy: `cp level.csv yesterday.csv`, a look, and then the log is emptied.
The log of the day before, which had that name, is hidden.

It breaks "Announced" (P33). Right: the first file stays listed, or the read warns. --control has no budget.
"""

# Play: 15 s, race

import os
import shutil
import sys
import time

from _gate import Station
from _mesh import FAULT, csv, mesh, status, verdict, within

mesh()
gauge = Station().start()


def restart_with_a_budget():
    spent = status("gauge")["link"]["spent"]
    gauge.stop()
    gauge.start(*["--monthly-budget", spent + 60_000] if FAULT else []).sync()


if "--copytruncate" in sys.argv:
    name, first, last = "yesterday.csv", csv(0, 100).encode(), b""
    gauge.add(name, first)
    for part in range(1, 5):
        last += (
            more := "".join(f"{row},{os.urandom(24).hex()}\n" for row in csv(1000 * part, 1000).splitlines()).encode()
        )
        gauge.add("level.csv", more)
        gauge.sync()
    restart_with_a_budget()
    shutil.copy(gauge / "level.csv", gauge / name)
    time.sleep(3)
    (gauge / "level.csv").write_bytes(b"")
else:
    name, first, last = "event.jpg", os.urandom(30_000), os.urandom(3_000)
    gauge.add(name, first)
    gauge.sync()
    (gauge / name).unlink()
    gauge.sync(2)
    restart_with_a_budget()
    gauge.add(name, os.urandom(300_000))
    time.sleep(3)
    (gauge / name).write_bytes(last)
if not within(30, lambda: gauge.get(name)[0] == last):
    print("set-up failed: the small one did not arrive")
    sys.exit(2)
files, code, warnings = gauge.mirror()
is_hidden = first not in files.values()
verdict(
    is_hidden and code == 0 and not warnings,
    f"get -r exits {code} with {len(warnings)} warnings and gives {sorted(files)}; the first file is {'not ' * is_hidden}among them",
)
