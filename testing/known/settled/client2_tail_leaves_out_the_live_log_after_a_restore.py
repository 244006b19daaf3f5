"""After a card is put back from an image, `tail` of a station prints the old card's last row, and not the live log's.

The logger's file is on the gateway's card, so both go back together, and the logger goes on from there. `ls` rightly
lists two files: level.csv, and the old card's level~ID.csv. They have one file id, and `tail` prints only the first of
each id that it has read. If the live file's rows are long enough to need a second fetch, that is the old card's. So the
station's present level is left out, with exit 0 and no warning. With short rows it is the old card's file that is left
out.

It breaks READING.md ("tail prints the last ten rows of each text file that matches") and P31/B14. Right: the last row
of each file that `ls` lists. With --control the card is not put back, and the log is begun again.
"""

# Play: 15 s, race

import json
import os
import re
import shutil

from _client import QUICK, log, names
from _mesh import FAULT, LOGGER, ROOT, bm, csv, mesh, settle, start, stop, verdict

mesh()
start("gauge", *QUICK)
for first in (0, 3):
    log("level.csv", csv(first, 3))
    settle()
stop("gauge")
shutil.copytree(ROOT / "gauge", ROOT / "image", ignore=shutil.ignore_patterns("*sock*"))
size = (LOGGER / "level.csv").stat().st_size
start("gauge", *QUICK)
log("level.csv", csv(6, 3))
settle()
if FAULT:
    stop("gauge")
    shutil.rmtree(ROOT / "gauge")
    shutil.copytree(ROOT / "image", ROOT / "gauge")
    os.truncate(LOGGER / "level.csv", size)
    start("gauge", *QUICK)
else:
    os.truncate(LOGGER / "level.csv", 0)
    settle()
# The visit has added some sensors.
log("level.csv", csv(20, 5).replace("\n", ",1.234" * 30 + "\n"))
settle()
settle()
# An admin has looked, as the warning asks.
for doubt in set(re.findall(r"settle ([0-9a-f]{64})", names("gauge/")[1].stderr.decode())):
    bm("ada", "settle", doubt)
listed, _ = names("gauge/")
run = bm("ada", "tail", "-n", "1", "--json", "gauge/level*.csv*", check=False)
printed = {line["name"]: line["row"][:24] for line in map(json.loads, run.stdout.splitlines())}
missing = sorted(set(listed) - set(printed))
print("ls:", listed, "\ntail:", printed)
verdict(
    missing and run.returncode == 0,
    f"tail exits {run.returncode}, says {run.stderr.decode()!r}, and leaves out {missing}",
)
