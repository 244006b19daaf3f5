"""A log that was written within the dates of --since and --until was left out in silence, if it also grew later.

Right: it is listed for each period in which it was being written, and for no other.
"""

# Play: 10 s, steady

import os
import time

from _known import *

mesh = Mesh()
log, day_s, now = mesh.logger / "level.dat", 86400, time.time()
for days in 40, 30, 20, 10:
    append(log, rows(days, days))
    os.utime(log, (now - days * day_s,) * 2)
    mesh.gauge.watch(mesh.logger, "--watch-logs", "*.dat")
    mesh.gauge.settle()
    mesh.gauge.stop()
periods = {("35d", "15d"): 1, ("50d", "35d"): 1, ("60d", "45d"): 0, ("5d", "1d"): 0}
found = [
    {it: len(mesh.ada.j("ls", flag, "gauge/", "--since", it[0], "--until", it[1])) for it in periods}
    for flag in ("--names", "--versions")
]
verdict(found != [periods, periods], f"so many files, and versions, are listed: {found}")
