"""A day's table is written whole, and its first and last lines may pass for rows.

Right: every day stays listed, and `rows` has each row once. With --control the table has a plainer form.
"""

# Play: 10 s, race

import sys
import time

from _gate import Station
from _mesh import FAULT, bm, mesh, verdict
from _table import lacks_a_row

header, lead, footer, columns = "Serial_number:\n2054321\nLocation:\nFernhollow weir\nDate,LEVEL\n", "", "", 1
if "--station" in sys.argv:
    header, lead = "# Provisional data\n# Fernhollow weir\nsite,datetime,level\n", "WEIR7,"
if "--wide" in sys.argv:
    header, columns = "time," + ",".join(f"absorbance_{200 + 2.5 * it}_nm" for it in range(220)) + "\n", 220
if "--footer" in sys.argv:
    header, footer = "time,level\n", "288 records\n"
if not FAULT:
    header, lead, footer = "time,level\n", "", ""


def row(number):
    at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_012_800 + 300 * number))
    return f"{lead}{at}" + f",1.{number * 7919 % 1000:03}" * columns


mesh()
gauge, confirmed = Station().start(), []
for day in range(3):
    confirmed += (rows := [row(288 * day + it) for it in range(288)])
    (gauge / "export.tmp").write_text(header + "".join(it + "\n" for it in rows) + footer)
    (gauge / "export.tmp").rename(gauge / "export.csv")
    gauge.sync()
files, code, warnings = gauge.mirror()
have = {line for data in files.values() for line in data.decode().splitlines()}
missing = sum(it not in have for it in confirmed)
# A footer is a line that is not understood, for which `rows` rightly fails.
table = bm("ada", "rows", "gauge/*", *["--stale"] * bool(footer), check=False)
verdict(
    missing or lacks_a_row(table, len(confirmed)),
    f"`rows` exits {table.returncode}: {table.stderr[:200]}; get -r exits {code} with {len(warnings)} warnings, gives {sorted(files)}, and lacks {missing} of {len(confirmed)} announced rows",
)
