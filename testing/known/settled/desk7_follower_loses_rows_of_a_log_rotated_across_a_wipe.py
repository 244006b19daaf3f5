"""`tail '*/level.csv' --follow` loses a log's last rows in silence if it is rotated while its gateway's card is being
replaced.

The follower has printed the log's earlier rows. With --restore the card is put back from an image instead. With
--control the gateway is only stopped meanwhile.
"""

# Play: 20 s, race

import os
import shutil
import sys

from _client import QUICK, Follower, log
from _mesh import FAULT, LOGGER, ROOT, bm, csv, mesh, mirrored_rows, settle, start, stop, verdict, within

mesh()
start("ada")
bm("gauge", "sync")
shutil.copytree(ROOT / "gauge/data", ROOT / "image")
start("gauge", *QUICK)
log("level.csv", csv(0, 100))
settle()
follower = Follower("*/level.csv", "--all")
assert within(30, lambda: len(follower.rows()) == 100)
stop("gauge")
if FAULT:
    shutil.rmtree(ROOT / "gauge/data")
    if "--restore" in sys.argv:
        shutil.copytree(ROOT / "image", ROOT / "gauge/data")
log("level.csv", csv(100, 188))
os.rename(LOGGER / "level.csv", LOGGER / "level.csv.1")
log("level.csv", csv(288, 12))
start("gauge", *QUICK)
settle()
written = set(mirrored_rows("gauge/")[0])
assert len(written) == 300 and within(30, lambda: csv(288, 1).strip() in follower.rows())
within(8, lambda: written <= set(follower.rows()))
missing = written - set(follower.stop().rows())
verdict(
    missing and not follower.warnings, f"the follower lacks {len(missing)} of 300 rows; warnings: {follower.warnings}"
)
