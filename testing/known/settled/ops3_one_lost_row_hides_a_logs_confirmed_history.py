"""One unsent row that rots on a card takes all of the log's earlier, confirmed rows out of every read by name, for
good.

A log has 1,000 replicated rows. With no link, three more are saved, the logger's file is taken away, and the middle one
of those three rots on the card. After `write-off`, `get` still exits 3, and says that the gap is from byte 0. `get
--stale` gives only the last row, `get --range` of the first row is refused, and `recover read` and the Python reader
write nothing of the log.

That breaks P9 (rot "costs only the damaged records"), P39 (`--stale` says where the gap was), READING.md ("a --range
that avoids a gap works"), the rule that one write-off lets every reader go on and P46. It would be right to give the
1,002 intact rows, with a warning that names the true gap. --control does not rot.
"""

# Play: 15 s, race

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
gauge.start()
log = LOGGER / "level.csv"
for day in range(10):
    append(log, rows(day * 100, 100)), gauge("sync")
confirmed = ada("get", "gauge/level.csv").out
assert confirmed == rows(0, 1000)

gauge.stop().flags += NO_LINK
parts = []
for i in range(3):
    known = {it["id"] for it in gauge.j("ls")}
    append(log, rows(1000 + i, 1)), gauge.start(), gauge("sync", "--timeout", "2s", ok=False), gauge.stop()
    parts += [it["id"] for it in gauge.j("ls") if it["id"] not in known]
assert len(parts) == 3
log.unlink()
if FAULT:
    rot(gauge.dir / "data/outbox", gauge("get", "--raw", parts[1]).out)
gauge.flags = WATCH
gauge.start(), gauge("sync", ok=False)
ada("write-off", "gauge"), gauge("write-off", ok=False), gauge("sync"), archives[0]("sync")

for flags in [], ["--range", "0-26"]:
    read = ada("get", "gauge/level.csv", *flags, ok=False)
    print("get", *flags, "exit", read.rc, read.out.count(b"\n"), "rows", repr(read.err[:200]))
for name, read in ("recover read", rescue(archives[:1])), ("Python reader", python_reader(archives[:1])):
    print(name, "exit", read.rc, count_rows(read))
read = ada("get", "--stale", "gauge/level.csv", ok=False)
count = read.out.count(b"\n")
verdict(not read.out.startswith(confirmed), f"`get --stale` gives {count} rows of 1003, and says {read.err[:90]!r}")
