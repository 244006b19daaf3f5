"""After a gateway is replaced, the Python reader writes a merged log's rows twice, in silence, where `get -r` has them
once.

The logger appends today.csv to year.csv each night, and begins it again. The gateway is replaced in mid-day (with
--wipe, its card is wiped). After the next merge, tools/reader also writes the old gateway's copy of today.csv.

That breaks P37 and P48. It would be right to write what `recover read` does, or to warn. --control keeps the gateway.
"""

# Play: 15 s, race

import collections

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
today, year = LOGGER / "today.csv", LOGGER / "year.csv"
append(today, rows(0, 500)), gauge.start(), gauge("sync")
append(year, today.read_bytes()), today.unlink(), append(today, rows(500, 1)), time.sleep(2), gauge("sync")
for hour in range(2):
    append(today, rows(501 + 100 * hour, 100)), gauge("sync")

gauge.stop()
if FAULT and "--wipe" in sys.argv:
    shutil.rmtree(gauge.dir / "data")
elif FAULT:
    ada("remove", "gauge", "--yes", "--not-stolen", "--unclosed")
    (gauge,) = enrol(ada, "gateway", [Node("gauge-b", *WATCH)], "--replaces", "gauge")
gauge("sync"), gauge.start(), time.sleep(1), gauge("sync")
assert count_rows(ada.mirror()) == {"gauge/today.csv": 201, "gauge/year.csv": 500}

append(year, today.read_bytes()), today.unlink(), append(today, rows(701, 10)), time.sleep(3), gauge("sync")

archives[0]("sync")
print("get -r:", count_rows(ada.mirror()), "recover read:", count_rows(rescue(archives[:1])))
read = python_reader(archives[:1])
twice = sum(
    n > 1 for n in collections.Counter(row for data in read.files.values() for row in data.splitlines()).values()
)
verdict(
    twice and read.rc == 0 and not read.err,
    f"{twice} rows come twice in {count_rows(read)}; exit {read.rc}, {read.err[:150]!r}",
)
