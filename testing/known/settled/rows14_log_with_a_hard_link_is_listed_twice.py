"""A log that has a second hard link now has rows listed twice, in silence, unless the link's name has one of seven
endings.

A GPS logger writes dayN.nmea, and keeps current.nmea as a hard link to it. 3246982c gives each row once. Since the
fix of gate3, both names are saved. With --bare the logs are dayN.csv and the link is `latest`: the first day is then
doubled, and the present day has no name of its own.

It breaks P58 and WATCHING.md ("a log of rows is saved under only one of its names at a time"). Right: each row once.
--control makes no link.
"""

# Play: 20 s, race

import os
import sys

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

ENDING, LINK = ("csv", "latest") if "--bare" in sys.argv else ("nmea", "current.nmea")
DAYS = [f"day{day}.{ENDING}" for day in range(3)]
mesh()
gauge = Station().start()
for day, name in enumerate(DAYS):
    gauge.add(name, csv(100 * day, 50))
    if FAULT:
        (gauge / LINK).unlink(missing_ok=True)
        os.link(gauge / name, gauge / LINK)
    gauge.sync()
    gauge.add(name, csv(100 * day + 50, 50))
    gauge.sync()
files, code, warnings = gauge.mirror()
rows = sum(len(data.splitlines()) for data in files.values())
verdict(rows != 300 and not warnings, f"{rows} rows for 300, in {sorted(files)}; exit {code}, {len(warnings)} warnings")
