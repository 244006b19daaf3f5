"""A logger writes its clock first, and then its uptime in milliseconds under `timestamp`. After twelve days of running, `rows` takes the
uptime for a Unix time, and dates rows of 2026 in 2002, with exit 0 and no warning. 2e17df333 reads them rightly. That breaks P170.

Right: the rows are dated by the clock, as on the logger's first day (--control), or they are refused.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
times = [f"2026-01-05 10:{n:02}:00" for n in range(30)]
uptime = (12 * 86_400_000 if FAULT else 3_600_000) + 417
lines = ["rtc,timestamp,level", *(f"{at},{uptime + 60_000 * n},1.4" for n, at in enumerate(times)), ""]
mesh.gauge.put("level.csv", "\n".join(lines).encode(), "--wait")
run = mesh.ada.may("rows", "gauge/level.csv")
given = [line.split(",")[1] for line in run.out.decode().splitlines()[1:]]
verdict(run.rc == 0 and given != times, f"the rows are of {given[:2]} and so on: {said(run)}")
