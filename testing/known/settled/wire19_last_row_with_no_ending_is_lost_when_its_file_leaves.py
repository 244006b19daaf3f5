"""The last row of a finished file is never saved, and nothing says so, if it has no line ending and the file leaves
within the hour.

Many programs end a CSV with no newline. The gateway sees that row, and `sync` says that it waits. The files are then
moved away, with the gateway running. It has only 128 of them open, so the others lose their last rows for good. The
next `sync` and every read exit 0 in silence. With --card (as root) one file is enough: on a logger's card a file is
closed after a minute, while its row waits for an hour.

It breaks P98. Right: each file reads whole, or something says that it does not. With --control there are 100 files.
"""

# Play: 10 s, race

import atexit
import shutil
import subprocess
import sys
import time

from _gate import HEADER, Station
from _mesh import FAULT, ROOT, csv, mesh, verdict

is_card = "--card" in sys.argv
mesh()
gauge = Station()
if is_card:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "card", gauge.folder], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", gauge.folder])
gauge.start()
tables = {
    f"{n}.csv": (HEADER + csv(50 * n, 20)).rstrip().encode() for n in range(1 if is_card else 200 if FAULT else 100)
}
for name, table in tables.items():
    (gauge / name).write_bytes(table)
gauge.sync(2)
time.sleep(65 * (is_card and FAULT))
(ROOT / "done").mkdir()
for name in tables:
    shutil.move(gauge / name, ROOT / "done")
said = gauge.sync(3, check=False).stderr
files, code, warnings = gauge.mirror()
short, alerts = sum(files.get(name) != table for name, table in tables.items()), gauge.alerts()
verdict(
    short and not (code or warnings or said or alerts),
    f"{short} of {len(tables)} files lack their last row; exit {code}, {warnings}; sync said {said}; alerts {alerts}",
)
