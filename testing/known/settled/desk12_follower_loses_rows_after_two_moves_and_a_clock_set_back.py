"""`tail --follow` loses a bulky part in silence if its file was moved into the pattern and out again, and the clock
then went back.

Nothing overtakes anything: each step is synced. It needs libfaketime. With --control the clock is left alone.
"""

# Play: 20 s, race

import glob
import os

from _client import QUICK, Follower, log, put
from _mesh import FAULT, LOGGER, csv, mesh, settle, start, stop, verdict, within

mesh()
start("ada")
start("gauge", *QUICK)
follower = Follower("*/*.csv", "--all")
log("level.new", csv(0, 3))
for old, new in ("new", "csv"), ("csv", "old"):
    settle()
    os.rename(LOGGER / f"level.{old}", LOGGER / f"level.{new}")
settle()
assert within(30, lambda: len(follower.rows()) == 3)
stop("gauge")
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
clock = dict(LD_PRELOAD=library, FAKETIME="-1h" if FAULT else "+0", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
start("gauge", *QUICK, env=clock)
log("level.old", "".join(f"{row},{os.urandom(40).hex()}\n" for row in csv(3, 2000).splitlines()))
settle()
put("end.csv", b"end\n")
assert within(30, lambda: "end" in follower.rows())
within(8, lambda: len(follower.rows()) == 2004)
verdict(
    len(follower.stop().rows()) < 2004,
    f"it printed {len(follower.rows()) - 1} of 2003 rows; warnings: {follower.warnings}",
)
