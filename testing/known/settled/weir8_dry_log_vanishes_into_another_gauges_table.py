"""One gauge's replicated log leaves the listing in silence, if it is deleted after another gauge's equal table has come.

The north rain gauge adds rows all day. The south one is polled at night, and its table is written whole. On a dry day both
have the same bytes. When the north log is cleared away, it is taken to have been put away as the south table, so `ls` and
`get -r` lack it, with exit 0 and no warning. That is gate1 in another form, which the fix of rows5 brought back.

It breaks P33 and P60. The cause is `is_put_away` in `follow_into_copies` (frontends/src/watch/matching/following.rs).
Right: both are listed, or the listing warns. With --control it rains in the south.
"""

# Play: 10 s, steady

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station().start()
rows = [f"2027-01-09 {it // 12:02}:{it % 12 * 5:02}:00,0.0\n" for it in range(288)]
for part in (rows[:144], rows[144:]):
    gauge.add("north.csv", "".join(part))
    gauge.sync()
gauge.add("south.csv", "".join(rows).replace(",0.0", ",0.0" if FAULT else ",0.2"))
gauge.sync(4)
(gauge / "north.csv").unlink()
gauge.sync(2)
files, code, warnings = gauge.mirror()
verdict(
    "north.csv" not in files and not warnings, f"`get -r` gives {sorted(files)}; exit {code}; {len(warnings)} warnings"
)
