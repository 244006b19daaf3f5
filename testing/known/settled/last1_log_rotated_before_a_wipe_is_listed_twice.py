"""A log of 24 undated rows is replicated. With no link it grows and is rotated, and then the gateway's card is wiped.

The new card saves the rotated file whole, and the start that the old card had sent stays listed beside it. `get -r`
writes both, exits with 0 and names neither. That breaks P58 (a row is in two files only if the logger wrote it in both).
It does warn if the start has 100 rows or has dates, and 412e7ab7 warned of this one too.

Right: the rows are in one file, or the read names one of the two.
"""

# Play: 5 s, steady

import random

from ..mesh import Mesh, wipe
from ..outcome import FAULT, said, verdict

dice = random.Random(1)
rows = [f"weir,{n:09},{dice.gauss(500, 3):010.3f}\n" for n in range(200)]
with Mesh() as mesh:
    (gauge,), logger = mesh.usual(), mesh.folder()
    log, watch = logger / "level.csv", ("--watch", logger, "--watch-interval", "200ms")
    gauge.start(*watch)
    for end in 5, 10, 24:
        with open(log, "a") as file:
            file.write("".join(rows[len(log.read_text().splitlines()) : end]))
        gauge.call("sync")
    gauge.stop()
    with open(log, "a") as file:
        file.write("".join(rows[24:115]))
    log.rename(logger / "old-1.csv")
    log.write_text("".join(rows[115:]))
    if FAULT:
        wipe(gauge)
    gauge.start(*watch)
    gauge.call("sync")
    read = mesh.admin.call("get", "-r", "gauge/", "-o", mesh.root / "out", check=False)
    both = [it.name for it in (mesh.root / "out/gauge").glob("*.csv") if rows[0] in it.read_text()]
    is_named = any(name.encode() in read.stderr for name in both)
    verdict(len(both) == 1 or is_named, f"the first row is in {both}: {said(read)}")
