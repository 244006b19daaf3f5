"""A laptop that lists a station while its backlog is arriving leaves a replicated file out of every later listing, with
no warning.

A rain gauge writes `rain.csv`, and deletes it and begins again each midnight. The name is declared in `watch-logs`. It
rains on the first morning, and both afternoons are dry. The gateway is offline for those two days, and then sends its
newest objects first. A laptop that runs `ls` now has only the first day's afternoon, finds the same bytes in the second
day's file, and takes the first for "the start of" the second. It keeps that verdict on its disk. After all is
replicated, its `ls` and `get -r` still exit 0 with no warning and without the first day, which has all the rain. A
laptop that did not look meanwhile has both days.

That breaks P33 (a listing that gives no warning has every replicated write), P60 and B14, and WATCHING's "a declared
log is never hidden by a later file that lacks any of its bytes". Right: `get -r` gives both days. With --control the
laptop does not look during the backlog.
"""

# Play: 15 s, race

from _lazy import *
from _mesh import *


def half_day(first_hour, rains):
    draw = random.Random(1)
    minutes = range(60 * first_hour, 60 * first_hour + 720, 15)
    return "".join(f"{at // 60:02}:{at % 60:02},{draw.uniform(1, 9) if rains else 0:.1f}\n" for at in minutes)


def mirror(node):
    folder = Path(tempfile.mkdtemp(dir=ROOT))
    run = bm(node, "get", "-r", "gauge/rain", "-o", folder, check=False)
    return sorted(path.read_text() for path in folder.rglob("*.csv")), run


mesh()
laptop("bea")
laptop("cy")
proxy, link = radio(20, 100_000)
link("down")
flags = (*WATCH, "--watch-logs", "rain.csv")
start("gauge", *flags, "--proxy", proxy)
days = [[half_day(0, True), half_day(12, False)], [half_day(0, False), half_day(12, False)]]
put_many("other-1", 40, 20_000, wait=False)
append_unsent("rain.csv", days[0][0])
put_many("other-2", 40, 20_000, wait=False)
append_unsent("rain.csv", days[0][1])
(LOGGER / "rain.csv").unlink()
time.sleep(1)
for rows_of_half in days[1]:
    append_unsent("rain.csv", rows_of_half)

link("up")
bm("gauge", "sync", "--timeout", "1s", check=False)
if not within(40, lambda: len(lines("ada", "ls", "--objects", "gauge/rain")) == 3):
    print("set-up failed: the newest rows did not arrive first")
    sys.exit(2)
if FAULT:
    time.sleep(1)
    bm("bea", "ls", "gauge/", check=False)
stop("gauge")
start("gauge", *flags)
settle(0.3)

written = sorted(map("".join, days))
if mirror("cy")[0] != written:
    print("set-up failed: even a laptop that had not looked lacks a day")
    sys.exit(2)
bm("bea", "sync")
files, run = mirror("bea")
listed = [line["name"] for line in lines("bea", "ls", "--names", "gauge/rain")]
verdict(
    files != written and run.returncode == 0 and not run.stderr,
    f"after the gateway's sync, bea's `get -r` has {len(files)} of 2 days ({said(run)}), and its `ls` has {listed}; cy has both",
)
