"""If a log is renamed while its dead gateway awaits replacement, and 64 other files came first, its rows are listed
twice in silence.

The gateway dies. The logger goes on: its camera takes 70 pictures, and level.csv grows and is renamed to level-may.csv.
The replacement saves it all. Reads then list the old gateway's level.csv too, under a name of its own. The Python
reader, which follows FORMAT.md, lists each row once.

That breaks P58, P37, P96 and READING.md ("a station's files together have each row once"). It would be right to list
each row once, or to warn. With --control the camera takes 10 pictures.
"""

# Play: 10 s, race

import collections

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
gauge.start()
log = LOGGER / "level.csv"
for day in range(3):
    append(log, rows(day * 100, 100)), gauge("sync")

gauge.stop(9)
for number in range(70 if FAULT else 10):
    (LOGGER / f"{number:04}.jpg").write_bytes(os.urandom(3000)), time.sleep(0.01)
append(log, rows(300, 100)), log.rename(LOGGER / "level-may.csv"), append(log, rows(400, 100))
ada("remove", "gauge", "--yes", "--not-stolen", "--unclosed")
(gauge,) = enrol(ada, "gateway", [Node("gauge-b", *WATCH)], "--replaces", "gauge")
gauge("sync"), gauge.start(), time.sleep(2), gauge("sync")

read = ada.mirror("gauge/level")
twice = sum(
    n > 1 for n in collections.Counter(row for data in read.files.values() for row in data.splitlines()).values()
)
verdict(
    twice and read.rc == 0 and not read.err,
    f"{twice} rows come twice in {count_rows(read)}; exit {read.rc}, {read.err[:150]!r}",
)
