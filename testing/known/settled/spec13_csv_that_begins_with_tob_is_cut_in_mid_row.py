"""A CSV log's first field is a quoted word that begins with TOB, such as the column "TOBS" or the river "TOBIQUE". The
gateway takes it for one of Campbell's binary tables, which begin with "TOB1", "TOB2" or "TOB3". So it saves whatever
has been written, and a logger that buffers its output is read with half a row: 12 for 1234, with exit 0 and no warning.

That breaks the rule of whole records and the rule that a last line with no ending waits.

Right: the read ends with a whole row. With --control the river is "MIRAMICHI".
"""

# Play: 10 s, race

from _mesh import *

river = "TOBIQUE" if FAULT else "MIRAMICHI"
mesh()
start("gauge", "--watch", LOGGER, "--watch-interval", "300ms", "--watch-gather-for", "0s")
with open(LOGGER / "level.csv", "w") as log:
    for hour in range(3):
        log.write(f'"{river}","2027-01-04 0{hour}:00:00",1234\n')
        log.flush()
        settle(0.8)
    log.write(f'"{river}","2027-01-04 03:00:00",12')
    log.flush()
    settle(1.5)
    run = bm("ada", "get", "gauge/level.csv", check=False)
verdict(
    not run.returncode and not run.stderr and not run.stdout.endswith(b"\n"),
    f"get exits {run.returncode}, says {run.stderr.decode()!r}, and its last row is {run.stdout.splitlines(True)[-1]!r}",
)
