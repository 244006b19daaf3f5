"""A file that was put with its true date of 2019 was listed as having a wrong clock.

Right: only a date at which clocks begin again is marked.
"""

# Play: 5 s, steady

import calendar
import os

from _known import *

mesh = Mesh()
for year in 1980, 1995, 2000, 2019:
    (path := mesh.logger / f"{year}.csv").write_bytes(rows(year, year))
    os.utime(path, (calendar.timegm((year, 1, 1, 0, 0, 0)),) * 2)
    mesh.gauge("put", "--wait", "--name", path.name, path)
marked = [it["name"] for it in mesh.ada.j("ls", "--names", "gauge/") if it["time_doubtful"]]
said = [mesh.ada.may("ls", flag, "gauge/", "--since", "1d").err for flag in ("--names", "--versions", "--objects")]
is_miscounted = any("Left out 2 files" not in it for it in said)
verdict(marked != ["gauge/1980.csv", "gauge/2000.csv"] or is_miscounted, f"these are marked: {marked}; {said}")
