"""A day is listed twice, with a warning, if the gateway restarts between `cat today.csv >> year.csv` and the emptying of the day.

It breaks P58, Q224 and Q230. The cause is `carry_long_parts` in frontends/src/watch/matching/merging.rs. A cursor remembers only
its last part, and not which file had those rows first. Right: each row once. With --control the gateway does not restart.
"""

# Play: 10 s, steady

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
for half in range(2):
    gauge.add("year.csv", csv(100 * half, 100))
    gauge.add("today.csv", csv(200 + 100 * half, 100))
    gauge.sync()
gauge.add("year.csv", (gauge / "today.csv").read_bytes())
gauge.sync()
if FAULT:
    gauge.stop()
    gauge.start()
(gauge / "today.csv").write_bytes(b"")
gauge.sync(2)

files, code, warnings = gauge.mirror()
rows = [row for data in files.values() for row in data.splitlines()]
twice = len(rows) - len(set(rows))
verdict(twice, f"{twice} rows are twice in {sorted(files)}; exit {code}, warnings {warnings}")
