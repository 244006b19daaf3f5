"""READING.md's own `tail '*/level.csv' --follow` silently leaves out the rows that a logger wrote just before each
rotation.

The logger adds rows to `level.csv`, and renames it to `level.csv.1` before the gateway's next look. Those rows are
saved under the new name, which the pattern does not match, though the follower has printed all the earlier rows of that
very file.

That breaks the rule that a follower "prints each row that arrives". Right: it prints them, as `tail -F` does, or warns.
With --control a look falls between the last rows and the rotation.
"""

# Play: 40 s, race

from _client import Follower, log
from _mesh import *

mesh()
start("gauge", "--watch", LOGGER)
start("ada")
log("level.csv", csv(0, 5))
settle()
follower = Follower("*/level.csv")
assert within(30, follower.rows)
for day in range(3):
    log("level.csv", csv(100 * day + 10, 5))
    settle(0.3)
    log("level.csv", csv(100 * day + 20, 5))
    FAULT or settle(0.3)
    (LOGGER / "level.csv").rename(LOGGER / f"level.csv.{day + 1}")
    log("level.csv", csv(100 * day + 100, 5))
    settle(0.3)
written = {row for path in LOGGER.iterdir() for row in path.read_text().splitlines()}
assert set(mirrored_rows("gauge/")[0]) == written
within(25, lambda: set(follower.rows()) >= written)
missing = written - set(follower.stop().rows())
verdict(
    missing and not follower.warnings,
    f"the follower lacks {len(missing)} of the {len(written)} rows that were written to level.csv; warnings: {follower.warnings}",
)
