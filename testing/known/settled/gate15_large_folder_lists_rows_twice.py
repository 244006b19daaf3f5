"""In a folder of a few thousand files, a log that is added to another and deleted during a restart is listed twice,
with no warning.

The folder also has 2,500 small files, as a camera leaves them. While the node is stopped, the logger appends today.csv
to year.csv and deletes it. The gateway takes up only some hundreds of files at each look, and so never sees the two
together. `get -r` exits 0 with each of the day's rows in both files, so a sum over `*.csv` counts them twice.

It breaks P58. It is not K13, since year.csv does not grow again. Right: each row is listed once. --control has no other
files.
"""

# Play: 35 s, race

import collections

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station()
for number in range(2500 if FAULT else 0):
    (gauge / f"camera/{number}.txt").write_text(f"exposure {number}\n")
gauge.start().sync()
for name, first in [("year.csv", 0), ("today.csv", 200)]:
    gauge.add(name, HEADER + csv(first, 50))
    gauge.sync()
    gauge.add(name, csv(first + 50, 150))
    gauge.sync()
gauge.stop()
gauge.add("year.csv", (gauge / "today.csv").read_text().removeprefix(HEADER))
(gauge / "today.csv").unlink()
gauge.start().sync(5)
files, code, warnings = gauge.mirror()
counts = collections.Counter(
    row for name, data in files.items() if name.endswith(".csv") for row in data.splitlines()[1:]
)
twice = sum(count > 1 for count in counts.values())
verdict(
    twice and not warnings,
    f"get -r exits {code} with {len(warnings)} warnings, gives {sorted(it for it in files if it.endswith('.csv'))}, and has {twice} of {len(counts)} rows twice",
)
