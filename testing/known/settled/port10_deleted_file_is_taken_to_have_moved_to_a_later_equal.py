"""A replicated file that is deleted leaves every listing, in silence, if an equal file is made in the next ten minutes.

A script polls a station's rain gauges in turn. It writes each one's day into the folder, and deletes that when it is done with
it. On a dry day the files are equal. The gateway has seen north's gone for several looks before south's is born, with another
time, and still takes that for a move. North's confirmed day is "not found", and a mirror's copy of it is renamed to south's.

It breaks P32, P33 and Q226 ("A file that is deleted, or moved out of the folder, stays listed"). It is gate1's loss, with the
copy made after the deletion. The cause is `may_be_alike_by_chance` in frontends/src/watch/matching/following.rs. It holds that
dated rows never recur, though `may_be_a_copy_of` beside it knows that two gauges' rows do.
Right: both are listed, with the warning for twins if need be. With --control it has rained in the south.
"""

# Play: 10 s, steady

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station().start()
for name, rain in ("north/04.csv", 0.0), ("south/04.csv", 0.0 if FAULT else 0.2):
    gauge.add(name, "".join(f"2027-01-04 {n // 12:02}:{n % 12 * 5:02},{rain}\n" for n in range(288)))
    gauge.sync()
    (gauge / name).unlink()
    gauge.sync(2)

files, code, warnings = gauge.mirror()
verdict(len(files) < 2, f"get -r gives {sorted(files)}, exits {code}, and warns {warnings}; {gauge.get('north/04.csv')[2]}")
