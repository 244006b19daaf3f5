"""A watched file that really was written in 2015 is marked as having a wrong clock.

Right: it is not marked. With --control it is of 2021.
"""

# Play: 5 s, steady

import calendar
import os

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    (log := mesh.folder() / "level.csv").write_bytes(b"1.42\n")
    os.utime(log, (calendar.timegm((2015 if FAULT else 2021, 6, 7, 8, 9, 10)),) * 2)
    gauge.start("--watch", log.parent)
    gauge.call("sync")
    mesh.until_reads("gauge/level.csv", b"1.42\n")
    [listed] = mesh.admin.lines("ls", "--names", "gauge/")
    verdict(not listed["time_doubtful"], listed)
