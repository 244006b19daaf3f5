"""If the logger begins a log again while its gateway is stopped for an upgrade, confirmed rows go missing or come
twice, in silence.

The earlier release is the first argument. From 313f794 (the default) or bdbcb7d, the logger empties a log of under 4
kB, and its replicated rows then leave the listing. From 294150e it renames the log, and from 090a275 it compresses it:
each row is then listed twice. It is the new program that saves all this, and it gets each case right after a plain
restart.

That breaks P60, the rule that an upgrade loses nothing and READING.md ("a station's files together have each row
once"). It would be right to list each row once, or to warn. With --control the logger acts just after the new program
has started.
"""

# Play: 15 s, race

import collections
import gzip

from _ops import *

release = next((word for word in sys.argv[1:] if not word.startswith("-")), "313f794")
ada, archives = mesh(program=old(release))
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH[:4], program=old(release))])
gauge.start()
log = LOGGER / "level.csv"
for hour in range(4):
    append(log, rows(hour * 24, 24)), time.sleep(1.5), gauge("sync")

for node in archives:
    node.stop().program = BIN
    node.start()
ada.program = gauge.stop().program = BIN
if not FAULT:
    gauge.start(), time.sleep(2), gauge("sync")
if release == "294150e":
    log.rename(LOGGER / "level.csv.1")
elif release == "090a275":
    (LOGGER / "level.csv.1.gz").write_bytes(gzip.compress(log.read_bytes())), log.unlink()
log.write_bytes(rows(96, 4))
if FAULT:
    gauge.start()
time.sleep(2), gauge("sync")

read = ada.mirror()
texts = (gzip.decompress(data) if name.endswith(".gz") else data for name, data in read.files.items())
got = collections.Counter(row for text in texts for row in text.splitlines())
missing, twice = len(set(rows(0, 100).splitlines()) - set(got)), sum(n > 1 for n in got.values())
verdict(
    (missing or twice) and read.rc == 0 and not read.err,
    f"of 100 rows, {missing} are missing and {twice} come twice in {sorted(read.files)}; exit {read.rc}, {read.err[:150]!r}",
)
