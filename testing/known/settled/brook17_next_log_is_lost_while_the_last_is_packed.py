"""A log of 13 MB is begun again while it is being packed. Its successor gains 4 MB, and is begun again five seconds later.

Right: the rows are saved, or there is an alert. With --control the first log is saved before the second begins.
"""

# Play: 80 s, race

from _known import *


def table(first, last):
    return b"".join(it + bytes(random.choices(b"0123", k=400)) + b"\n" for it in rows(first, last).splitlines())


mesh = Mesh()
mesh.gauge.watch(mesh.logger, "--watch-logs", "burst.csv")
log, second = mesh.logger / "burst.csv", table(40_000, 49_999)
(mesh.root / "table").write_bytes(table(0, 29_999))
(mesh.root / "table").rename(log)
time.sleep(3)
if not FAULT:
    mesh.gauge.settle()
os.truncate(log, 0)
time.sleep(0.5)
append(log, second)
time.sleep(5)
os.truncate(log, 0)
time.sleep(0.3)
append(log, rows(60_000, 60_004))
mesh.gauge.settle(3, seconds=300)
mesh.gauge.settle()
counts, names, run = mesh.tally()
lost, alerts = len(set(second.splitlines()) - set(counts)), mesh.gauge.alerts()
sizes = [it["size"] for it in mesh.ada.j("ls", "--versions", "gauge/")]
verdict(
    lost and not alerts,
    f"{lost} of the second log's rows are lost; versions of {sizes} bytes; alerts {alerts}; {run.err}",
)
