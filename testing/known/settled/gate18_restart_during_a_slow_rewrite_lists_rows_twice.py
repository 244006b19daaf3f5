"""If the node restarts while the logger is writing a log again, that log's rows are listed twice for good, with no
warning.

The logger writes level.csv whole each time: first its header, and then, once it has fetched them, all its rows. A look
finds only the header, and calls it a new log. The gateway puts that right when the rows come, but remembers to only in
memory.

It breaks P58 and B14. Right: each row is listed once, or the read warns. --control has no restart.
"""

# Play: 10 s, race

import collections
import time

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge, rows = Station().start(), csv(0, 200)
gauge.add("level.csv", HEADER + rows)
gauge.sync()
with open(gauge / "level.csv", "w") as file:
    print(HEADER, end="", file=file, flush=True)
    time.sleep(2)
    if FAULT:
        gauge.stop()
        gauge.start()
    file.write(rows + csv(200, 10))
gauge.sync(2)
files, code, warnings = gauge.mirror()
counts = collections.Counter(row for data in files.values() for row in data.splitlines()[1:])
twice = sum(count > 1 for count in counts.values())
verdict(
    twice and not warnings,
    f"get -r exits {code} with {len(warnings)} warnings, gives {sorted(files)}, and has {twice} of {len(counts)} rows twice",
)
