"""A gateway of release 313f794 deletes a finished log under --watch-delete, and its logger makes that again. After the
upgrade, the first file's labels are those of one that was overwritten.

Right: `rows` has each row once. Each is in a listed file, or in a version of which the listing warns. If the gateway was
upgraded first (--control), all are in listed files.
"""

# Play: 10 s, race

from _known import *
from _table import lacks_a_row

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
table, versions = mesh.ada.may("rows", "gauge/*"), mesh.ada.j("ls", "--versions", "gauge/level.csv")
is_a_version = any(mesh.ada("get", it["name"], "--version", it["id"]).out == rows(1, 600) for it in versions)
is_folded = FAULT and is_a_version and "Earlier files" in run.err and set(rows(601, 1201).splitlines()) <= set(tally)
verdict(
    len(tally) < 1201 and not is_folded or lacks_a_row(table, 1201),
    f"{names} have {len(tally)} of 1201 rows; `rows`: {said(table)}; exit {run.rc}, stderr {run.err[:200]!r}",
)
