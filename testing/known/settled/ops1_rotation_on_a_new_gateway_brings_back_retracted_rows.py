"""Retracted rows are read again, with exit 0 and no warning, once a replaced gateway's log is rotated.

An admin retracts a wrong reading of a watched log. The gateway is then replaced (`admit --replaces`; with --wipe, its
card is wiped instead), and saves the logger's file again. Reads rightly call that a conflict. But as soon as the logger
renames the log, the conflict ends by itself, and the wrong reading is in the answer.

That breaks P44 (a retracted object is left out of reads by name, and a cut part with a warning), and the rule that only
`settle` ends such a conflict. It would be right to leave the rows out, to warn, or to refuse. --control does not
rotate.
"""

# Play: 10 s, race

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
gauge.start()
log, wrong = LOGGER / "level.csv", b"2026-05-29 01:00:00,55,-9999\n"
for data in rows(0, 50), wrong, rows(60, 50):
    append(log, data), gauge("sync")
    if data == wrong:
        part = ada.j("ls", "--exact", "gauge/level.csv")[0]["id"]
ada("retract", part)
assert wrong not in ada("get", "gauge/level.csv").out

gauge.stop()
if "--wipe" in sys.argv:
    shutil.rmtree(gauge.dir / "data")
else:
    ada("remove", "gauge", "--yes", "--not-stolen", "--unclosed")
    (gauge,) = enrol(ada, "gateway", [Node("gauge-b", *WATCH)], "--replaces", "gauge")
gauge("sync"), gauge.start(), gauge("sync")
print("before the rotation:", ada.mirror().said)
if FAULT:
    log.rename(LOGGER / "level-may.csv")
append(log, rows(200, 50)), time.sleep(1), gauge("sync")

read = ada.mirror()
back = [name for name, data in read.files.items() if wrong in data]
verdict(
    back and read.rc == 0 and not read.err,
    f"the retracted row is in {back}; `get -r` exits {read.rc} and says {read.err[:150]!r}",
)
