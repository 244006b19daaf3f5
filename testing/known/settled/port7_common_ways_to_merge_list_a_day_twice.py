"""A day is merged into a longer log, which is compressed straight afterwards with --packed.

By default, the day's header is dropped, and has a line that says when the file was begun. With --bare the longer log has none.
With --staged the day is first renamed to today.tmp, and the logger begins a new file.

Right: `rows` has each row once, and the files are as the logger wrote them. With --control both files have the same header.
"""

# Play: 15 s, steady, --packed

import gzip
import sys

from _gate import HEADER, Station
from _mesh import FAULT, ROOT, bm, csv, mesh, verdict
from _table import broken_promises

IS_PACKED, IS_STAGED = "--packed" in sys.argv, "--staged" in sys.argv
if not FAULT or IS_PACKED or IS_STAGED:
    headers = HEADER, HEADER
elif "--bare" in sys.argv:
    headers = "", HEADER
else:
    headers = f"# begun 2026-05-01\n{HEADER}", f"# begun 2026-05-29\n{HEADER}"

mesh()
gauge = Station().start()
today, month = gauge / "today.csv", gauge / "month.csv"
gauge.add("month.csv", headers[0] + csv(0, 100))
gauge.add("today.csv", headers[1] + csv(200, 100))
gauge.sync()
gauge.add("month.csv", csv(100, 100))
gauge.add("today.csv", csv(300, 100))
gauge.sync()

if IS_STAGED:
    today = today.rename(gauge / "today.tmp")
    gauge.add("today.csv", HEADER + csv(400, 2))
    gauge.sync()
gauge.add("month.csv", csv(200, 100) + csv(300, 100))
today.unlink()
if IS_PACKED:
    gauge.add("month.csv.gz", gzip.compress(month.read_bytes()))
    month.unlink()
gauge.sync(2)
gauge.sync()

files, _, warnings = gauge.mirror()
# Where both names are the logger's own, that is said on standard output.
said = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "again", check=False).stdout.decode()
warnings += [line for line in said.splitlines() if "are repeated" in line]
verdict(*broken_promises(bm("ada", "rows", "gauge/*", check=False), files, warnings, 400 + 2 * IS_STAGED))
