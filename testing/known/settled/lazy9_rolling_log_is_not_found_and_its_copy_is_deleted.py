"""A replicated log that is still in the logger's folder is "not found", and `get -r` deletes the user's copy of it.

`level.csv` is declared in `watch-logs`, and is replicated. The logger drops its oldest row and adds one. The gateway
saves the dropped row as a file of its own, the new `level.csv`, and an empty part that unlists the old file. The new
file is bulky, and so has low priority. The two small objects are sent at once. Until the low-priority backlog arrives,
`get level.csv` exits 1 with "not found". `get -r` exits 0 with no warning, has one row of 6,000, and deletes its copy
of `level.csv` "since another file has all its rows".

That breaks P32, P33, and READING's "it deletes a copy only if all its rows are now in another file". Right: the
replicated rows stay listed, or the read warns. With --control the logger only adds a row.
"""

# Play: 20 s, race

from _lazy import *
from _mesh import *


def wide_rows(first, count):
    return "".join(f"{csv(n, 1).strip()},{random.Random(n).randbytes(20).hex()}\n" for n in range(first, first + count))


def mirror():
    run = bm("ada", "get", "-r", "gauge/level", "-o", ROOT / "copies", check=False)
    return {line for path in (ROOT / "copies").rglob("*.csv") for line in path.read_text().splitlines()}, run


mesh()
flags = (*WATCH, "--watch-logs", "level.csv")
start("gauge", *flags)
for first in 0, 3000:
    append("level.csv", wide_rows(first, 3000))
    settle(0.3)
replicated, _ = mirror()
stop("gauge")

proxy, link = radio(20, 200_000)
link("down")
start("gauge", *flags, "--proxy", proxy)
put_many("pictures-1", 2, 2_000_000, wait=False)
time.sleep(1)
(LOGGER / ".new").write_text(wide_rows(1, 6000) if FAULT else wide_rows(0, 6001))
os.rename(LOGGER / ".new", LOGGER / "level.csv")
time.sleep(3)
put_many("pictures-2", 2, 2_000_000, wait=False)
link("up")
bm("gauge", "sync", "--timeout", "8s", check=False)
link("down")

(read, run), one = mirror(), bm("ada", "get", "gauge/level.csv", check=False)
verdict(
    replicated - read and run.returncode == 0 and not run.stderr or one.returncode == 1,
    f"the folder lacks {len(replicated - read)} of {len(replicated)} replicated rows ({said(run)}: {run.stdout.decode().partition(chr(10))[0][:80]!r}); "
    f"`get level.csv`: {said(one)}",
)
