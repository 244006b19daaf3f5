"""Of two rain gauges with no calendar, only the first dry day is ever saved. With one gauge, each day is.

Each day a logger writes north.csv and south.csv whole, with a row for each time of day, and a script later deletes both.
The gateway takes each new file for the other's old one, which has moved there, and saves only its name. `sync` exits 0, and
nothing warns.

It breaks P58, P60 and Q234. The cause is `may_be_alike_by_chance` in frontends/src/watch/matching/following.rs. It takes
`replaced` for a sign of a move, though that cursor's file had been seen to be gone, so the two strangers swap cursors.
Right: six files are listed. With --control there is one gauge, and three are.
"""

# Play: 15 s, steady

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station().start()
names = ["north.csv", "south.csv"][: 1 + FAULT]
for _ in range(3):
    for name in names:
        gauge.add(name, "time,mm\n" + "".join(f"{it // 60:02}:{it % 60:02},0.0\n" for it in range(0, 1440, 5)))
    gauge.sync()
    for name in names:
        (gauge / name).unlink()
    gauge.sync(2)
files, code, warnings = gauge.mirror()
verdict(
    len(files) < 3 * len(names), f"{len(files)} of {3 * len(names)} days are listed; exit {code}; {str(warnings)[:200]}"
)
