"""After a mirror is moved with `rsync -a`, `cp -r` or tar, `get -r` leaves a renamed log there twice, and says nothing.

An analyst moves the folder to a larger disk, or puts it back from a backup. None of those tools keeps extended
attributes by default. The logger renames today.csv to 04.csv before the next run. That fetches 04.csv, exits 0, and
leaves today.csv beside it for good, so a query of the folder counts the day twice.

It breaks P42 and Q186 (it names each copy that it has left alone though that is no longer current). The cause is
`Pass::find_untraced` in cli/src/commands/get/folder.rs, which passes over each copy that has no fingerprint,
although the mesh knows that name as one that a file has left. Right: the copy is renamed, deleted or named. With
--control the folder is moved with `cp -a`, which keeps the attributes.
"""

# Play: 8 s, race

import subprocess

from _gate import Station
from _mesh import FAULT, ROOT, bm, csv, mesh, verdict

mesh()
gauge, first, second = Station().start(), ROOT / "first", ROOT / "second"
gauge.add("today.csv", csv(0, 288))
gauge.sync()
bm("ada", "get", "-r", "gauge/", "-o", first)
subprocess.run(["cp", "-rp" if FAULT else "-a", first, second], check=True)
(gauge / "today.csv").rename(gauge / "04.csv")
gauge.sync()

run = bm("ada", "get", "-r", "gauge/", "-o", second, check=False)
copies, said = sorted(path.name for path in (second / "gauge").iterdir()), run.stdout + run.stderr
verdict(len(copies) > 1 and b"today.csv" not in said, f"the mirror has {copies}; exit {run.returncode}, and it said {said}")
