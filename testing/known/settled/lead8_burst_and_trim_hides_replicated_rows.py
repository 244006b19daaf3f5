"""A log that grows and is then trimmed to its newer half, between two looks, loses its replicated rows from every
listing, in silence.

A log has 1,000 dated rows, which `sync` has confirmed. A script downloads 700 more from the logger, appends them, and
keeps the last 800 (`tail -n 800 level.csv > level.tmp; mv level.tmp level.csv`). That drops over half of the log. But
the gateway compares the new length with what it had saved, and not with the log's real length, so it calls the log an
overwritten version. `get -r` exits 0 without 900 rows.

That breaks the rule of each row once, the rule of a version only with "three quarters of its length" and P60. It is not
K11, where under a quarter is trimmed. Right: the dropped rows stay listed, as with --control, where a look falls
between the two steps.
"""

# Play: 10 s, race

from _client import log
from _lazy import said
from _mesh import *

mesh()
start("gauge", "--watch", LOGGER)
log("level.csv", csv(0, 500))
settle(0.3)
log("level.csv", csv(500, 500))
settle(0.3)
confirmed = set((LOGGER / "level.csv").read_text().splitlines())
log("level.csv", csv(1000, 700))
FAULT or settle(0.3)
(LOGGER / "level.tmp").write_text("".join((LOGGER / "level.csv").read_text().splitlines(True)[-800:]))
(LOGGER / "level.tmp").rename(LOGGER / "level.csv")
settle()
settle()
got, run = mirrored_rows("gauge/")
missing = confirmed - set(got)
verdict(
    missing and not run.stderr,
    f"get -r lacks {len(missing)} of the {len(confirmed)} rows that sync had confirmed: {said(run)}",
)
