"""A log gains twenty rows while its first 13 MB are being packed, and is then copied and truncated. Every row is saved, in the copy.

Right: no alert. With --control the log is renamed instead.
"""

# Play: 80 s, race

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
log, table = mesh.logger / "burst.csv", mesh.root / "table"
table.write_bytes(b"".join(it + bytes(random.choices(b"0123", k=400)) + b"\n" for it in rows(0, 29_999).splitlines()))
table.rename(log)
time.sleep(1.5)
append(log, rows(30_000, 30_019))
time.sleep(2.5)
if FAULT:
    shutil.copy(log, f"{log}.1")
    os.truncate(log, 0)
else:
    log.rename(f"{log}.1")
append(log, rows(30_020, 30_024))
mesh.gauge.settle(3, seconds=300)
mesh.gauge.settle()
counts, names, _ = mesh.tally()
assert len(counts) == 30_025, "rows are missing"
alerts = mesh.gauge.status()["alerts"]
verdict(alerts, f"every row is in {names}; alerts {alerts}")
