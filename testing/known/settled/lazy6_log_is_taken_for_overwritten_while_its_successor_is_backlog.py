"""A replicated log vanishes from every listing, with no warning, while the start of the next file of its name is still
backlog.

Last month's `level.csv` is replicated. While the link is down, the logger begins `level.csv` again, and later corrects
one of the new file's rows. The gateway says of the new file that the old one stays listed, and of the corrected one
that it is a version of the file before. It sends its newest objects first, so readers get only the second word, and
apply it to last month's log. Until the backlog arrives, `ls` and `get -r` exit 0 with no warning and without last
month's rows.

That breaks P33 (a listing that gives no warning has every replicated write) and P60. Right: last month's rows stay
listed, or the read warns. With --control the logger adds a row, and corrects none.
"""

# Play: 20 s, race

from _lazy import *
from _mesh import *

mesh()
start("gauge", *WATCH)
for first in 0, 1000, 2000:
    append("level.csv", csv(first, 1000))
    settle(0.3)
replicated, _ = mirrored_rows("gauge/level")
stop("gauge")

proxy, link = radio(20, 200_000)
link("down")
start("gauge", *WATCH, "--proxy", proxy)
put_many("other-1", 60, 20_000, wait=False)
time.sleep(1)
for rows_now in csv(3000, 30), csv(3000, 30).replace(",3010,", ",9999,") if FAULT else csv(3000, 30) + csv(3030, 1):
    (LOGGER / ".new").write_text(rows_now)
    os.rename(LOGGER / ".new", LOGGER / "level.csv")
    time.sleep(2)
    if rows_now == csv(3000, 30):
        put_many("other-2", 60, 20_000, wait=False)
link("up")
bm("gauge", "sync", "--timeout", "8s", check=False)
link("down")

read, run = mirrored_rows("gauge/level")
missing = set(replicated) - set(read)
stop("gauge")
start("gauge", *WATCH)
settle(0.3)
later = set(replicated) - set(mirrored_rows("gauge/level")[0])
verdict(
    missing and run.returncode == 0 and not run.stderr,
    f"`get -r` lacks {len(missing)} of {len(replicated)} replicated rows ({said(run)}); after the backlog it lacks {len(later)}",
)
