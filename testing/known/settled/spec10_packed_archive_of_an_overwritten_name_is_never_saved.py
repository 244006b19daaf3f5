"""A logger writes `today.csv`, and each night packs it into `archive/DATE.csv.gz` and begins again. The operator has
declared `today.csv` in `watch-overwritten`, since the archive keeps the days. The gateway leaves each packed file
unsaved, "since the log in it is". But the next `today.csv` then makes that log an earlier version. So no earlier day is
listed under any name, though all the packed files lie in the watched folder. `sync`, `ls` and `get -r` exit 0 with no
warning, and `get` of a packed file says "not found".

That breaks the rule that a station's files together have each row once, the rule that a log that is compressed stays
listed and P58.

Right: the station's files have every row. With --control the days are archived by `cp`, in place of `gzip`.
"""

# Play: 25 s, race

import gzip

from _mesh import *

mesh()
(LOGGER / "archive").mkdir()
start(
    "gauge",
    "--watch",
    LOGGER,
    "--watch-interval",
    "300ms",
    "--watch-gather-for",
    "0s",
    "--watch-overwritten",
    "today.csv",
)
for day in range(3):
    for half in range(2):
        with open(LOGGER / "today.csv", "a") as log:
            log.write(csv(200 * day + 100 * half, 100))
        settle(0.7)
    if day < 2:
        keep = f"gzip -c today.csv > archive/day-{day}.csv.gz" if FAULT else f"cp today.csv archive/day-{day}.csv"
        subprocess.run(keep + " && rm today.csv", shell=True, cwd=LOGGER, check=True)
        settle(5)
settle(4)
run = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "copy", check=False)
files = [it for it in sorted((ROOT / "copy").rglob("*.csv*"))]
found = {
    row
    for it in files
    for row in (gzip.decompress(it.read_bytes()) if it.suffix == ".gz" else it.read_bytes()).splitlines()
}
verdict(
    len(found) < 600 and not run.returncode and not run.stderr,
    f"the station's files {[it.name for it in files]} have {len(found)} of 600 rows; get -r exits {run.returncode} and says {run.stderr.decode()!r}; "
    f"the watched folder has {sorted(it.name for it in LOGGER.rglob('*.csv*'))}",
)
