"""A daily table of 288 dated rows leaves the listing, with no warning, when the next day's takes its name.

The logger writes export.csv whole once a day. No two days share a row. WATCHING.md says that a file with rows from
several times, or 4 kB of rows, is a log and stays listed, unless the new file has its last rows. But the gateway also
takes it for a corrected copy if the new one has the same "first row" and is no shorter, and what it takes for that row
is only header if:

  (default)  a line of the header begins with a digit, as the serial number of a Solinst Levelogger's does;
  --station  the rows begin with the station's name, under a header of three lines or more, as the USGS's do;
  --wide     the header is longer than 4 kB, as a spectrometer's is;
  --footer   (the same, at the other end) the table ends with a count, such as "288 records".

It breaks P60. Right: every day stays listed. --control has a header of one line.
"""

# Play: 10 s, race

import sys
import time

from _gate import Station
from _mesh import FAULT, mesh, verdict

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
verdict(
    missing,
    f"get -r exits {code} with {len(warnings)} warnings, gives {sorted(files)}, and lacks {missing} of {len(confirmed)} announced rows",
)
