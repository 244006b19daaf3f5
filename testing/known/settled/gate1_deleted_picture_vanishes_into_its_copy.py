"""A replicated file that the logger deletes drops out of the dataset, if the folder still has a copy of it.

A camera writes each picture twice: as imgN.jpg, and as latest.jpg, which is declared in `watch-overwritten` just as
WATCHING.md shows. Once `sync` has exited 0, the camera's script deletes imgN.jpg to keep the card empty. The gateway
takes that deletion for a move of imgN.jpg onto latest.jpg, and the next picture overwrites it. So no imgN.jpg is
listed, `get` says "not found", and `get -r` exits 0 with no warning and only the last picture.

With --logs the files are daily tables, declared in `watch-logs`, and their copy is latest.csv. With --twins there is no
copy and no setting: two rain gauges' tables are alike on a dry day, and one gauge's are deleted first.

It breaks WATCHING.md ("A file that is deleted, or moved out of the folder, stays listed"), P32, P33 and P60. Right:
every deleted file stays listed under its own name. --control writes no copy.
"""

# Play: 15 s, race

import os
import sys

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

ARE_TWINS = "--twins" in sys.argv
ARE_LOGS = "--logs" in sys.argv or ARE_TWINS
mesh()
gauge = Station(
    "gauge", *([] if ARE_TWINS else ["--watch-overwritten", "latest.*", "--watch-logs", "daily/*.csv"])
).start()
saved = {}
for number in range(3):
    name, copy = (f"daily/{number}.csv", "latest.csv") if ARE_LOGS else (f"img{number}.jpg", "latest.jpg")
    if ARE_TWINS:
        name, copy = f"north/{number}.csv", f"south/{number}.csv"
    saved[name] = (HEADER + csv(288 * number, 288)).encode() if ARE_LOGS else os.urandom(30_000)
    (gauge / name).write_bytes(saved[name])
    if FAULT:
        (gauge / copy).write_bytes(saved[name])
    gauge.sync()
    if gauge.get(name)[:2] != (saved[name], 0):
        print("set-up failed: it did not read back before its deletion")
        sys.exit(2)
    (gauge / name).unlink()
    gauge.sync()

files, code, warnings = gauge.mirror()
missing = [name for name in saved if files.get(name) != saved[name]]
nowhere = [name for name in saved if saved[name] not in files.values()]
said = gauge.get(missing[0])[2] if missing else ""
verdict(
    missing,
    f"get -r exits {code} with {len(warnings)} warnings and gives {sorted(files)}; not listed: {missing}; under no name at all: {nowhere}; get says {said!r}",
)
