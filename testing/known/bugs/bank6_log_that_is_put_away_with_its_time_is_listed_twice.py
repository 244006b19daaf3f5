"""Each night a script copies the day's table to a dated name with `cp -p`, and deletes it a little later. The logger then makes it
again. Each earlier day is listed twice for good, with a warning. So is a database.

It breaks Q224 and P33. The cause is `was_saved_beside` in reader/src/naming/heirs.rs, from the fix of quay9. It passes over a
file with the same time and size if that began before the other had lost its name, as each such copy does. So left12 now takes
in copies that keep their time. Right: each row is listed once, as before that fix. With --control the file is renamed.
"""

# Play: 20 s, steady

import shutil

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
for day in range(3):
    if day:
        if FAULT:
            shutil.copy2(gauge / "today.csv", gauge / f"day{day}.csv")
            gauge.sync()
            (gauge / "today.csv").unlink()
        else:
            (gauge / "today.csv").rename(gauge / f"day{day}.csv")
        gauge.sync(4)
    gauge.add("today.csv", csv(288 * day, 288))
    gauge.sync()

files, code, warnings = gauge.mirror()
count = sum(len(it.splitlines()) for it in files.values())
verdict(count != 864, f"864 rows are listed as {count}, in {sorted(files)}; exit {code}; {str(warnings)[:200]}")
