"""`get -r` into a folder that another laptop filled leaves a rotated log there twice, and says nothing.

One analyst mirrors a station to a shared folder, or to a disk that then goes to a new laptop. The logger renames
`level.csv`. The other laptop's `get -r` writes `level-1.csv`, and neither renames nor names the old copy. A query over
the folder counts every row twice.

That breaks "names each copy that it has left alone though that is no longer current" and P42. Right: the copy is
renamed or named, as with --control, where one laptop makes both runs.
"""

# Play: 10 s, race

from _client import QUICK, log
from _lazy import laptop
from _mesh import *

mesh()
laptop("ben")
start("gauge", *QUICK)
log("level.csv", csv(0, 20))
settle()
bm("ben" if FAULT else "ada", "get", "-r", "gauge/", "-o", ROOT / "shared")
(LOGGER / "level.csv").rename(LOGGER / "level-1.csv")
settle()
run = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "shared", check=False)
copies, said = sorted(it.name for it in (ROOT / "shared").rglob("*.csv")), (run.stdout + run.stderr).decode()
verdict(
    len(copies) > 1 and "level.csv" not in said,
    f"the folder has {copies}; get -r exits {run.returncode}, and says {said[:46]!r}",
)
