"""`tail -n 100000` of a few dozen ordinary logs takes a laptop's node far past its 512 MiB.

The rows of up to 4,096 files are all read, and each given its own copy of the name, before the first is printed. So the
memory grows with the fleet: ten weeks of minutes from 420 stations would take several gigabytes.

It breaks P111 (K46 admits no bound, and has no case). Right: the node stays within 512 MiB. With --control it is `-n
1000`.
"""

# Play: 30 s, race

import subprocess
from pathlib import Path

from _mesh import FAULT, LOGGER, PROGRAM, ROOT, RUNNING, bm, csv, mesh, start, stop, verdict

mesh()
rows = csv(0, 100_000)
for n in range(40):
    (LOGGER / f"level-{n}.csv").write_text(rows)
start("gauge", "--no-compress")
bm("gauge", "put", "--wait", LOGGER)
stop("gauge")
start("ada")
run = subprocess.run(
    [PROGRAM, "--dir", ROOT / "ada", "tail", "-n", "100000" if FAULT else "1000", "gauge/**.csv"],
    stdout=subprocess.DEVNULL,
)
peak = (
    next(
        int(it.split()[1])
        for it in Path(f"/proc/{RUNNING['ada'].pid}/status").read_text().splitlines()
        if "VmHWM" in it
    )
    >> 10
)
verdict(
    peak > 512, f"for 40 logs of {len(rows) >> 20} MiB, tail exits {run.returncode} and the node's peak is {peak} MiB"
)
