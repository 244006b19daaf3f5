"""A day's table of 24 rows is written whole, and has its date and its hour in two columns.

Right: every day stays listed, and `rows` has each row once. With --control the table has a plainer form.
"""

# Play: 10 s, race, --cr10

import json
import sys

from _gate import Station
from _mesh import FAULT, bm, mesh, verdict
from _table import lacks_a_row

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
run = bm("ada", "rows", "gauge/*", check=False)
table = run.stdout.splitlines()
# With --cr10 the rows have more columns than the header, which `rows` must refuse.
is_wrong = run.returncode != 3 if "--cr10" in sys.argv and FAULT else lacks_a_row(run, len(rows))
listed = bm("ada", "ls", "--versions", "--json", "gauge/").stdout.splitlines()
versions = b"".join(bm("ada", "get", it["id"]).stdout for it in map(json.loads, listed))
is_wrong |= any(row.encode() not in versions for row in rows)
verdict(
    missing or is_wrong,
    f"`rows` exits {run.returncode} with {len(table) - 1}; {missing} of {len(rows)} rows are in none of {sorted(files)}; exit {code}, {warnings}",
)
