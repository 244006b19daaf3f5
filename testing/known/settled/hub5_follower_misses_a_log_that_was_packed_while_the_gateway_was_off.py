"""`tail --follow` never prints the rows of a log that was written, rotated and compressed while the gateway was stopped.

A log is rotated and gzipped each day, and the gateway's program is down for one whole day. It later saves that day only as `.gz`. The
follower prints the day before and the day after. It says at most that a `.gz` file is not text, and not that rows are missing.
The symptom is that of the untraced breach in seed 7701 of the load.

That breaks Q191 ("prints each row that arrives, even from a late backlog"). With --control the gateway runs throughout.
"""

import gzip
from pathlib import Path

from _core import *

ada, (gauge,), archives = mesh(3)
(logger := Path(ROOT, "logger")).mkdir()
log, flags = logger / "level.csv", ("--watch", logger, "--watch-interval", "200ms", "--watch-gather-for", "0s")
write = lambda day: log.write_text(f"2027-01-0{day} 00:00,day{day}\n")
printed = lambda day: f"day{day}" in open(ROOT / "rows").read()


def rotate(day):
    Path(f"{log}.{day}.gz").write_bytes(gzip.compress(log.read_bytes()))
    log.unlink()


write(1), gauge.start(*flags), ada.start(), gauge("sync")
follower = Node("follower")
follower.p = sp.Popen(
    [BIN, "--dir", ada.dir, "tail", "--follow", "gauge/"],
    stdout=open(ROOT / "rows", "w"),
    stderr=open(ROOT / "said", "w"),
)
assert within(30, lambda: printed(1))

FAULT and gauge.stop()
rotate(1), write(2)
assert FAULT or within(30, lambda: printed(2))
rotate(2), write(3)
FAULT and gauge.start(*flags)
assert within(30, lambda: printed(3))
gauge("sync")
verdict(
    not within(15, lambda: printed(2)) or open(ROOT / "rows").read().count("day1") > 1,
    f"the follower printed {open(ROOT / 'rows').read().splitlines()}, and said {open(ROOT / 'said').read()!r}",
)
