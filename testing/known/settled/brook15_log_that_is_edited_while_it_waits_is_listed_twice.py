"""A log of 13 MB is being packed for the first time, and `sed -i` corrects its header. With --trim it is cut to its last ten rows.

Right: each row is listed once, or reads warn. With --control the log is saved before it is changed.
"""

# Play: 80 s, race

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
mesh.gauge.settle(3, seconds=300)
mesh.gauge.settle()
counts, names, run = mesh.tally()
twice = sum(count > 1 for count in counts.values())
verdict(twice and is_silent(run), f"{twice} rows are twice in {names}; {said(run)}")
