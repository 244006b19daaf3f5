"""The Python reader writes a log twice, in silence, that `get -r` and `recover read` have once.

A script renames the log to level.tmp, the logger begins a new one a few looks later, and the script then renames level.tmp
to a dated name. The gateway saves that as a new file. A laptop sees that it has the old one's time, size and bytes.

It breaks P48 and Q224. FORMAT.md counts among an aside file's heirs the later ones "that began with its time and size".
The cause is `_heirs` in tools/reader/blindmesh_reader/places.py, which takes a file of the same disk only under one of the old
one's names. Right: both readers write the same files. With --control the last renaming comes before the new log.
"""

# Play: 15 s, steady

import subprocess
import sys
from pathlib import Path

from _gate import HEADER, Station
from _mesh import FAULT, ROOT, csv, mesh, stop, verdict

mesh()
gauge = Station().start()
for part in HEADER + csv(0, 100), csv(100, 100):
    gauge.add("level.csv", part)
    gauge.sync()
(gauge / "level.csv").rename(gauge / "level.tmp")
steps = [
    lambda: gauge.add("level.csv", HEADER + csv(200, 3)),
    lambda: (gauge / "level.tmp").rename(gauge / "2026-05-28.csv"),
]
for step in steps if FAULT else steps[::-1]:
    gauge.sync(2)
    step()
gauge.sync(2)

listed = sorted(gauge.mirror()[0])
stop("a1")
run = subprocess.run(
    [sys.executable, "-m", "blindmesh_reader", ROOT / "a1", "--out", ROOT / "out"],
    input=(ROOT / "phrase").read_bytes(),
    capture_output=True,
    cwd=Path(__file__).resolve().parents[3] / "tools/reader",
    check=False,
)
written = sorted(it.name for it in (ROOT / "out/gauge").iterdir())
verdict(written != listed, f"it wrote {written}, and `get -r` {listed}; exit {run.returncode}; said {run.stderr}")
