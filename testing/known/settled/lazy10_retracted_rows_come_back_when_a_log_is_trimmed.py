"""Retracted rows are read by name again, with no warning, once the logger trims its log.

An admin retracts a hundred wrong rows of `level.csv`, and the gateway has heard of that. The logger then drops all but
the last fifty rows. The gateway saves the dropped rows again, wrong ones included, as `level~KEY.csv`, and unlists the
file that had the retraction. `get -r` exits 0 with no warning and with all the retracted rows. With --merge, the logger
appends the file to `year.csv` and deletes it, to the same effect.

That breaks P44: retracted data is left out of reads by name until `--undo`. After a wiped card the same return of rows
is a conflict. Right: the rows stay out, or the read warns. With --control the logger copies and truncates the log
instead.
"""

# Play: 15 s, race

from _lazy import *
from _mesh import *

mesh()
start("gauge", "--watch", LOGGER, "--watch-interval", "1s")
append("year.csv", csv(-50, 50))
for first in 0, 100, 200:
    append("level.csv", csv(first, 100))
    settle(0.3)
bm("ada", "retract", lines("ada", "ls", "--objects", "gauge/level.csv")[1]["id"])
settle(0.3)
wrong, log = set(csv(100, 100).splitlines()), (LOGGER / "level.csv").read_text()
if wrong & set(mirrored_rows("gauge/")[0]):
    print("set-up failed: the rows were not retracted")
    sys.exit(2)

if not FAULT:
    append("level.csv.1", log)
    (LOGGER / "level.csv").write_text(csv(300, 1))
elif "--merge" in sys.argv:
    append("year.csv", log)
    (LOGGER / "level.csv").unlink()
else:
    (LOGGER / ".new").write_text("".join(log.splitlines(True)[250:]) + csv(300, 1))
    os.rename(LOGGER / ".new", LOGGER / "level.csv")
settle(3)
settle(3)

read, run = mirrored_rows("gauge/")
back = wrong & set(read)
verdict(
    back and run.returncode == 0 and not run.stderr,
    f"`get -r` has {len(back)} of {len(wrong)} retracted rows: {said(run)}",
)
