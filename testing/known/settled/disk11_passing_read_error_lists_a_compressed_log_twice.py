"""A read error that passes, and loses nothing, has a rotated log listed twice for good: as it was, and as its `.gz`.

With no link, a log is rotated and compressed. The copy is rightly not saved. Then one read of the outbox fails, so the
watcher starts over on each file with unsent parts, and saves the copy after all. The log's own parts arrive too. `ls`
and `get -r` give both, with only a warning.

That breaks the rule that a station's files have each row once and P58. It would be right to list one of the two.
In the control no read fails.
"""

# Play: 15 s, race

import gzip

from _disk import *

lap, archives = mesh(3)
logger = Path(ROOT, "logger")
logger.mkdir()
flags = ["--watch", str(logger), "--watch-interval", "100ms"]
(gauge,) = enrol(lap, "gateway", [Node("gauge", *flags, *NO_LINK)])
faults, rows = Faults(), [f"2026-06-01 00:{minute:02}:00,{1200 + minute * 7}\n" for minute in range(30)]


def log(some):
    with open(logger / "level.csv", "a") as file:
        file.writelines(some)
    time.sleep(1.5)


assert faults.start(gauge)
log(rows[:10])
log(rows[10:20])
os.rename(logger / "level.csv", logger / "level-1.csv")
time.sleep(1.5)
sp.run(["gzip", logger / "level-1.csv"], check=True)
log(rows[20:25])
log(rows[25:])

faults.fail(READS if FAULT else 0, "/data/outbox/")
gauge("verify", ok=False)
time.sleep(1)
faults.end()
time.sleep(2)
gauge.stop()
gauge.flags = flags
gauge.start()
time.sleep(2)
gauge("sync")

read = lap("get", "-r", "gauge/", "-o", ROOT / "copy", ok=False)
files = sorted(path for path in Path(ROOT, "copy").rglob("level*"))
count = sum(len((gzip.open if path.suffix == ".gz" else open)(path).readlines()) for path in files)
verdict(
    count != len(rows),
    f"get -r exits {read.rc}, and gives {count} rows for {len(rows)}, in {[path.name for path in files]}",
)
