"""A day's 24 hourly rows leave the listing when the next day's come, if they are timed as `101,2027,4,0100` (--cr10).

The gateway sees no time in Campbell's form, and so takes the file for state. Reads only warn. The other forms here,
which have a date and then a time with no colon, are right.

It breaks "has rows from several times" and P60. Right: every day stays listed. With --control the time is 01:00.
"""

# Play: 10 s, race, --cr10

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
    missing,
    f"{missing} of {len(rows)} rows are in none of {sorted(files)}; exit {code}, {warnings}",
)
