"""`get -r '*/level.csv'` makes a short level.csv.1 at each rotation, exits 0, and never says that it is short.

The log grew after the last run, and was then rotated. The next run renames its copy to level.csv.1, which the pattern
does not take in, so the rows that the copy lacks are never fetched. The folder now has a file under a name of the mesh
with other contents than `get` gives. The run says only "Renamed", as for a copy that is current, and with --json
nothing at all.

It breaks P42 (each copy equals what `get` would give, or is untouched and named) and READING.md ("names each that it
has left alone though that is no longer current"). Right: the copy is completed, or is not kept, or a warning names it.
With --control a run comes just before the rotation too.
"""

# Play: 10 s, race

import os

from _client import QUICK, log
from _mesh import FAULT, LOGGER, ROOT, bm, csv, mesh, settle, start, verdict

mesh()
start("gauge", *QUICK)
folder = ROOT / "mirror"


def mirror():
    return bm("ada", "get", "-r", "*/level.csv", "-o", folder, check=False)


for first in (0, 3):
    log("level.csv", csv(first, 3))
    settle()
mirror()
log("level.csv", csv(6, 282))
settle()
if not FAULT:
    mirror()
os.rename(LOGGER / "level.csv", LOGGER / "level.csv.1")
log("level.csv", csv(288, 3))
settle()
runs = [mirror(), mirror()]
said, wrong = "".join(run.stderr.decode() for run in runs), []
for copy in (path for path in folder.rglob("*") if path.is_file()):
    name = str(copy.relative_to(folder))
    true = bm("ada", "get", name).stdout
    if copy.read_bytes() != true and name not in said:
        wrong.append(f"{name} has {len(copy.read_bytes().splitlines())} of {len(true.splitlines())} rows")
verdict(wrong, f"two runs exit {[run.returncode for run in runs]} and warn {said!r}; wrong copies: {wrong}")
