"""`rows` refuses every row of `created_at,boot_time,level` once the logger has restarted, since its time "could be" either column.
docs/ROWS.md says that a `created_at` which is the first column of all is the time, and 2e17df333 reads it so. That breaks P170.

Right: the rows are dated by the first column, as they are if the logger never restarts (--control).
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
times = [f"2026-01-05 10:{n}0:00" for n in range(4)]
boots = ["2025-11-02 08:13:07"] * 2 + ["2026-01-05 10:14:31" if FAULT else "2025-11-02 08:13:07"] * 2
if "--rain" in sys.argv:
    boots = ["2025-11-02 08:13:07"] * 3 + ["2026-01-05 10:24:31" if FAULT else "2025-11-02 08:13:07"]
heading = "received_at,last_rain_time,level" if "--rain" in sys.argv else "created_at,boot_time,level"
lines = [heading, *(f"{at},{boot},1.4" for at, boot in zip(times, boots)), ""]
mesh.gauge.put("level.csv", "\n".join(lines).encode(), "--wait")
run = mesh.ada.may("rows", "gauge/level.csv")
given = [line.split(",")[1] for line in run.out.decode().splitlines()[1:]]
verdict(run.rc != 0 or given != times, f"the rows are of {given}: {said(run)}")
