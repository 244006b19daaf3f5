"""A log of 13 MB is being packed for the first time, and `sed -i` corrects its header. All its rows are then listed twice, in silence.
With --trim it is cut to its last ten rows in place, and those are listed twice, in silence.

It breaks P58 and Q224, and READING.md promises a warning that the two share rows. A log that has saved rows already does the same. The likely
cause, which was not traced, is `Matcher::save_remnant` in frontends/src/watch/matching/remnants.rs. It moves the old file to its lasting
name, so that no reader compares it with the new one.
Right: each row once, or a warning. With --control the log is saved before it is changed.
"""

# Play: 40 s, race

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
log, table = mesh.logger / "burst.csv", mesh.root / "table"
lines = [it + bytes(random.choices(b"0123", k=400)) + b"\n" for it in rows(0, 29_999).splitlines()]
table.write_bytes(b"time,record,temp,level\n" + b"".join(lines))
table.rename(log)
time.sleep(1.5)
append(log, rows(30_000, 30_019))
time.sleep(2.5)
if not FAULT:
    mesh.gauge.settle()
if "--trim" in sys.argv:
    log.write_bytes(rows(30_010, 30_019))
else:
    sp.run(["sed", "-i", "1s/temp/Temp/", log], check=True)
time.sleep(0.3)
append(log, rows(30_020, 30_024))
mesh.gauge.settle(3)
mesh.gauge.settle()
counts, names, run = mesh.tally()
twice = sum(count > 1 for count in counts.values())
verdict(twice and is_silent(run), f"{twice} rows are twice in {names}; {said(run)}")
