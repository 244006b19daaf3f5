"""Two gauges' daily tables have only times of day, and are overwritten together. North is dry on Monday and south on Tuesday.

Right: all four days are listed. With --declared both names are declared logs. With --control south has some rain on Tuesday too.
"""

# Play: 15 s, steady

from _known import *


def day(rain):
    return b"".join(b"%02d:00,%d.0\n" % (hour, rain) for hour in range(24))


mesh = Mesh()
mesh.gauge.watch(mesh.logger, *["--watch-logs", "*.csv"] * ("--declared" in sys.argv))
for north, south in (0, 1), (2, 0 if FAULT else 3):
    # Both are written between the same two looks.
    mesh.gauge.p.send_signal(signal.SIGSTOP)
    (mesh.logger / "north.csv").write_bytes(day(north))
    (mesh.logger / "south.csv").write_bytes(day(south))
    mesh.gauge.p.send_signal(signal.SIGCONT)
    mesh.gauge.settle(2)
files, run = mesh.files()
assert files["gauge/north.csv"] == day(2), "Tuesday is not saved"
verdict(len(files) < 4, f"four days are listed as {sorted(files)}; {said(run)}")
