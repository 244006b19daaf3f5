"""In a folder of thousands of files, a log is copied, and is truncated only once the cursor of the copy rests.

Right: each row is listed once, or reads warn. With --control the folder has no other files.
"""

# Play: 40 s, race

import shutil

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station()
for number in range(1500 * FAULT):
    gauge.add(f"old/{number}.txt", f"{number}\n")
gauge.start()
for part in csv(0, 100), csv(100, 100):
    gauge.add("rain.log", part)
    gauge.sync()
shutil.copy(gauge / "rain.log", gauge / "rain.log.1")
gauge.sync(12)
for number in range(2500 * FAULT):
    gauge.add(f"new/{number}.txt", f"new {number}\n")
gauge.sync(2)
(gauge / "rain.log").write_text(csv(200, 10))
gauge.sync(3)
files, code, warnings = gauge.mirror()
logs = {name: data for name, data in files.items() if name.startswith("rain")}
rows = [row for data in logs.values() for row in data.splitlines()]
twice = len(rows) - len(set(rows))
verdict(twice and not warnings, f"{twice} rows are twice in {sorted(logs)}; exit {code}, warnings {warnings}")
