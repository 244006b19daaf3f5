"""One gauge's replicated readings leave the listing in silence, if another gauge's log has the same row.

A logger has two rain gauges. For the north one it writes a file for each reading, and deletes the one before. For the
south one it adds a row to a log. Whenever both read 0.0, the north file is taken to have been merged into the south log.
`ls` and `get -r` then lack it, with exit 0 and no warning. The fix of port3 brought this.

It breaks P33 and P60. The cause is `Cursor::may_be_merged` in frontends/src/watch/matching/merging.rs, which takes one
dated row to be in no other file by chance. Right: each north file is listed, or the listing warns.
With --control the two gauges' readings differ.
"""

# Play: 15 s, steady

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station().start()
for turn in range(6):
    time = f"2027-01-09 12:{5 * turn:02}:00"
    gauge.add(f"north/{turn}.csv", f"{time},0.0\n")
    (gauge / f"north/{turn - 1}.csv").unlink(missing_ok=True)
    gauge.add("south/rain.csv", f"{time},{0.0 if FAULT else 0.2}\n")
    gauge.sync()
gauge.sync()
files, code, warnings = gauge.mirror()
hidden = [name for name in (f"north/{turn}.csv" for turn in range(6)) if name not in files]
untold = [name for name in hidden if not any(name in it for it in warnings)]
verdict(untold, f"`get -r` exits {code}, and neither gives nor names {untold}")
