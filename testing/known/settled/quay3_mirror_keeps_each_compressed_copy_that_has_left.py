"""A folder that `get -r` keeps current has every rotated log twice for good, once plain and once compressed.

The logger runs `gzip -c level.csv > level.csv.1.gz`, and empties the log a look later. The copy is listed meanwhile, so the
mirror fetches it. The gateway then merges the copy into its log, and the listing has each row once. But the mirror keeps the
copy, and says at each later run that "no other file here has all its rows", which is false. There is one more each day.

It breaks Q184 and Q224. The cause is `merge_into_its_log` in frontends/src/watch/matching/compressed.rs, which is new, with
the mirror's check in cli/src/commands/get, which looks for the packed bytes in the log and never unpacks them.
Right: the mirror ends equal to a fresh one. With --control the mirror does not run between the two steps.
"""

# Play: 15 s, steady

import gzip

from _gate import HEADER, Station, warnings
from _mesh import FAULT, ROOT, bm, csv, mesh, verdict

mesh()
gauge = Station().start()
log, out = gauge / "level.csv", ROOT / "mirror"
for day in range(2):
    for part in HEADER + csv(200 * day, 100), csv(200 * day + 100, 100):
        gauge.add("level.csv", part)
        gauge.sync()
    (gauge / f"level.csv.{day + 1}.gz").write_bytes(gzip.compress(log.read_bytes()))
    gauge.sync()
    if FAULT:
        bm("ada", "get", "-r", "gauge/", "-o", out)
    log.write_bytes(b"")
    gauge.sync(2)
run = bm("ada", "get", "-r", "gauge/", "-o", out, check=False)
kept, fresh = sorted(it.name for it in (out / "gauge").iterdir()), sorted(gauge.mirror()[0])
verdict(kept != fresh, f"the mirror has {kept}, and a fresh one {fresh}; exit {run.returncode}; {warnings(run)[-1:]}")
