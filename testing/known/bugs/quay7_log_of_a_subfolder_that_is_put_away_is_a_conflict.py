"""A log in a subfolder that is copied under its own name, and then deleted, is listed twice with a warning, and S3 refuses it.

A script runs `cp current/level.csv done/`, and deletes the log a look later. WATCHING.md says that a log which grew
"counts as moved if the copy has its name". That holds only for a log at the top of the first watched folder.

It breaks Q224 and that sentence. The cause is `Scan::is_named_after` in frontends/src/watch/matching/following.rs. It compares
the hash of the copy's last step with that of the log's whole name. Right: only done/level.csv is listed.
With --control the log is at the top.
"""

# Play: 10 s, steady

import shutil

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge, name = Station().start(), "current/" * FAULT + "level.csv"
for part in HEADER + csv(0, 100), csv(100, 100):
    gauge.add(name, part)
    gauge.sync()
shutil.copy(gauge / name, gauge / "done/level.csv")
gauge.sync()
(gauge / name).unlink()
gauge.sync(2)
files, code, warnings = gauge.mirror()
verdict(len(files) > 1, f"{sorted(files)} are listed; exit {code}, warnings {str(warnings)[:200]}")
