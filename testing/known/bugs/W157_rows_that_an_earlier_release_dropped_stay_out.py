"""A gateway of release 313f794 deletes a finished log under --watch-delete, and its logger makes that again. After the
upgrade, the first file's rows are in no listed file, with only a warning. That breaks P31 and P60.

Right: all the rows, as if the gateway had been upgraded first (--control).
"""

# Play: 10 s, race

from _known import *

mesh = Mesh(program=old("313f794") if FAULT else BIN)
gauge, log = mesh.gauge, mesh.logger / "level.csv"
watching = ["--watch", mesh.logger, "--watch-interval", "100ms", "--watch-delete"]


def write(first, last):
    append(log, rows(first, last))
    until(
        lambda: gauge.may("sync") and mesh.ada.may("get", "gauge/level.csv").out.endswith(rows(last, last)),
        "the rows do not arrive",
    )


gauge.start(*watching, "--watch-finished-after", "1s")
write(1, 600)
until(lambda: not log.exists(), "the file is not deleted")
gauge.restart(*watching)
write(601, 1200)
gauge.stop()
for node in mesh.nodes:
    node.program = BIN
    node.p and node.restart()
mesh.settle()
gauge.start(*watching)
write(1201, 1201)
tally, names, run = mesh.tally()
verdict(
    len(tally) < 1201,
    f"{names} have {len(tally)} of 1201 rows; exit {run.rc}, stderr {run.err[:200]!r}",
)
