"""A laptop that lists a station while its backlog is arriving later gives thousands of rows twice, with no warning.

A gateway's card is wiped, and meanwhile its logger drops the oldest fifth of a rolling log. The new card saves the file
afresh: a bulky part, which has low priority, and then a few rows, which arrive first. A laptop that runs `ls` now
compares the old card's file with only those few rows, finds that they share none, and keeps that verdict on its disk.
After all is replicated, its `get -r` exits 0 with no warning, and has 4,010 rows twice. A laptop that did not look
meanwhile warns that the two files may share rows.

That breaks READING's "a station's files together have each row once", WATCHING's "it lists both, and warns if they may
share rows", and B14. Right: each row once, or a warning. With --control the laptop does not look during the backlog.
"""

# Play: 20 s, race

from _lazy import *
from _mesh import *


def wide_rows(first, count):
    return "".join(f"{csv(n, 1).strip()},{random.Random(n).randbytes(20).hex()}\n" for n in range(first, first + count))


mesh()
laptop("bea")
start("gauge", *WATCH)
for first, count in (0, 5000), (5000, 10):
    append("level.csv", wide_rows(first, count))
    settle(0.3)
stop("gauge")
shutil.rmtree(ROOT / "gauge/data")
bm("gauge", "sync")
(LOGGER / "level.csv").write_text(wide_rows(1000, 5000))

proxy, link = radio(20, 60_000)
link("down")
start("gauge", *WATCH, "--proxy", proxy)
within(10, lambda: status("gauge")["objects"]["unreplicated"] > 0)
append_unsent("level.csv", wide_rows(6000, 3))
size = (LOGGER / "level.csv").stat().st_size
link("up")
bm("gauge", "sync", "--timeout", "1s", check=False)
within(40, lambda: any(line["size"] == size for line in lines("ada", "ls", "--names", "gauge/")))
if FAULT:
    time.sleep(1)
    bm("bea", "ls", "gauge/", check=False)
if b"has a gap" not in bm("ada", "get", "gauge/level.csv", check=False).stderr:
    print("set-up failed: the newest rows did not arrive first")
    sys.exit(2)
stop("gauge")
start("gauge", *WATCH)
settle(0.3)

bm("bea", "sync")
run = bm("bea", "get", "-r", "gauge/", "-o", ROOT / "copies", check=False)
read = [line for path in (ROOT / "copies").rglob("*.csv") for line in path.read_text().splitlines()]
twice = len(read) - len(set(read))
verdict(
    twice and run.returncode == 0 and not run.stderr,
    f"after the gateway's sync, `get -r` has {twice} rows twice: {said(run)}",
)
