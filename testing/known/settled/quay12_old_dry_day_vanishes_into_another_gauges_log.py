"""A dry day of one gauge leaves the listing, in silence, when its file is cleared away long afterwards.

North has a file for each day, and south has one long log. The gateway is off for a dry day, and then saves what each has
gained. Both go on for a while. When a script deletes north's old files, that day is said to be merged into south's log.

It breaks P33 and Q226. THREAT_MODEL.md says that both stay listed if the other file "grows again before the first is deleted".
The cause is `added_to` in frontends/src/watch/matching/merging.rs. It searches `Found::long_parts`, which keeps a part for
as long as all later ones are shorter, however old it is. Right: north's day stays. With --control the gateway is never off.
"""

# Play: 15 s, steady

from _gate import Station
from _mesh import FAULT, mesh, verdict


def log(day, hours):
    for name in f"north-{day}.csv", "south.csv":
        gauge.add(name, "".join(f"2026-06-0{day} {hour:02}:{it:02},0.0\n" for hour in hours for it in range(0, 60, 5)))


mesh()
gauge = Station().start()
log(1, range(24))
gauge.sync()
if FAULT:
    gauge.stop()
log(2, range(12))
if not FAULT:
    gauge.sync()
log(2, range(12, 24))
log(3, [0])
if FAULT:
    gauge.start()
for hour in range(1, 5):
    gauge.sync()
    log(3, [hour])
gauge.sync()
(gauge / "north-2.csv").unlink()
gauge.sync(2)
files, code, warnings = gauge.mirror()
verdict("north-2.csv" not in files, f"{sorted(files)} are listed; exit {code}; warnings {str(warnings)[:200]}")
