"""While the gateway is off, a rain gauge's undated log is deleted. The next day's is as dry, and has grown longer by the next scan.
It is taken for the same log, so the first day is not listed. That breaks P60.

Right: both days are listed. With --control the gateway stays on.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
log, hours = mesh.logger / "rain.csv", [f"{hour:02}:00,0.0\n".encode() for hour in range(12)]
mesh.gauge.configure(f'watch = "{mesh.logger}"')
mesh.gauge.start()
for part in hours[:4], hours[4:8]:
    append(log, b"".join(part))
    mesh.gauge.settle()
FAULT and mesh.gauge.stop()
(mesh.logger / "next.tmp").write_bytes(b"".join(hours))
(mesh.logger / "next.tmp").rename(log)
FAULT and mesh.gauge.start()
mesh.gauge.settle(2)
tally, names, _ = mesh.tally()
verdict(tally[hours[0].strip()] != 2, f"the first hour is listed {tally[hours[0].strip()]} times, in {names}")
