"""A declared log and a file that was `put` under the same name hide each other, with no warning.

An operator saves a logger's history with `put --wait level.csv`, and then has the gateway watch the logger, which
begins a new level.csv. That name is in `watch-logs`. The history leaves the listing: `get -r` exits 0 with only the new
rows. With --put-later it is the other way round: the watched log was deleted by the logger, and a file from another
card is then put under its name.

It breaks WATCHING.md: "A declared log is never hidden by a later file that lacks any of its bytes", "It hides the older
only if that is the start of the newer", and "A file that was deleted or moved out before the new one came always stays
listed". Right: both are listed, or the read warns, or the `put` is refused. --control has both files watched.
"""

# Play: 10 s, race

import sys

from _gate import HEADER, Station
from _mesh import FAULT, bm, csv, mesh, verdict

mesh()
gauge = Station("gauge", "--watch-logs", "level.csv").start()
confirmed = []
for first, is_put in [(0, "--put-later" not in sys.argv), (500, "--put-later" in sys.argv)]:
    rows = csv(first, 500)
    if is_put and FAULT:
        if bm(
            "gauge", "put", "--wait", "--name", "level.csv", "-", data=(HEADER + rows).encode(), check=False
        ).returncode:
            continue
    else:
        gauge.add("level.csv", HEADER + rows)
        gauge.sync()
        if first == 0:
            (gauge / "level.csv").unlink()
    gauge.sync(2)
    confirmed += rows.splitlines()
files, code, warnings = gauge.mirror()
have = {line for data in files.values() for line in data.decode().splitlines()}
missing = sum(row not in have for row in confirmed)
verdict(
    missing and code == 0 and not warnings,
    f"get -r exits {code} with {len(warnings)} warnings, gives {sorted(files)}, and lacks {missing} of {len(confirmed)} rows",
)
