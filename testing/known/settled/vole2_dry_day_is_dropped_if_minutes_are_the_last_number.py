"""A dry rain gauge writes undated rows of rain, hour and minute. While the gateway runs, the next day's log takes the name. It is as
dry, and longer. The minutes rise and fall, so it is taken for a copy, and the first day is not listed (P60).

Right: both days are listed. With --control the rain is the last column.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
times = [f"{9 + it // 4},{it % 4 * 15}" for it in range(12)]
log, rows = mesh.logger / "rain.csv", [(f"0.0,{it}\n" if FAULT else f"{it},0.0\n").encode() for it in times]
mesh.gauge.watch(mesh.logger)
for part in rows[:4], rows[4:8]:
    append(log, b"".join(part))
    mesh.gauge.settle(2)
(ROOT / "next").write_bytes(b"".join(rows))
(ROOT / "next").rename(log)
mesh.gauge.settle(4)
tally, names, _ = mesh.tally()
verdict(tally[rows[0].strip()] != 2, f"the first row is listed {tally[rows[0].strip()]} times, in {names}")
