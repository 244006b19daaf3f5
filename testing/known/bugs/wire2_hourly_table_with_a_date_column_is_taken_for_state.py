"""A day's 24 hourly rows leave the listing in silence when the next day's come, if the time of day has no colon.

`20270104,0100,1234` has a date and then a time, as NOAA's and many loggers' tables do. The gateway takes all its rows
for one moment, and so the file for state. Also: --dots (`04.01.2027;01.00`), --cr10 (Campbell's `101,2027,4,0100`),
--chinese (`2027年01月04日 01时`).

It breaks "has rows from several times" and P60. K11 is about rows with *no* times. Right: every day stays listed. With
--control the time is written 01:00.
"""

# Play: 10 s, race

import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict

FORMS = {
    "--dots": "{d:02}.01.2027;{h:02}.00;{v}",
    "--cr10": "101,2027,{d},{h:02}00,{v}",
    "--chinese": "2027年01月{d:02}日 {h:02}时,{v}",
}
form = (
    next((FORMS[it] for it in sys.argv if it in FORMS), "202701{d:02},{h:02}00,{v}")
    if FAULT
    else "202701{d:02},{h:02}:00,{v}"
)
mesh()
gauge = Station().start()
rows = []
for day in 4, 5, 6:
    table = [form.format(d=day, h=hour, v=1000 + 31 * day + hour) for hour in range(24)]
    (gauge / "yesterday.csv").write_bytes(("date,time,level\n" + "\n".join(table) + "\n").encode())
    gauge.sync(1.5)
    rows += table
files, code, warnings = gauge.mirror()
missing = len(set(rows) - {line for data in files.values() for line in data.decode().splitlines()})
verdict(
    missing and not code and not warnings,
    f"{missing} of {len(rows)} rows are in none of {sorted(files)}; exit {code}, {warnings}",
)
