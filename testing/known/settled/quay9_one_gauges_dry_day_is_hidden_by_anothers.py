"""One rain gauge's dry days leave the listing, in silence, because another gauge's log has the same rows, size and time.

A logger adds a row to north.csv and to south.csv in one tick of the clock, and each night renames both to `.old`, over the
last. On a dry day their dated rows are equal. Only south's earlier days are then listed. The script sets the two times
alike, as a FAT card does, and as ext4 does for nearly any two writes in a row. With --whole the tables are written whole, and
then compressed. The Python reader lists all six.

It breaks P33, P60 and Q228. The cause is `Files::strangers` in reader/src/naming/heirs.rs. For a file that is aside, it takes any
file with its time and size for one that "was moved unseen", even one of the same disk that was saved side by side with it.
Right: each day of each gauge is listed. With --control the two logs' times are a second apart.
"""

# Play: 15 s, steady

import os
import subprocess
import sys
import time

from _gate import Station
from _mesh import FAULT, mesh, verdict

IS_WHOLE = "--whole" in sys.argv
mesh()
gauge, names = Station().start(), ["north.csv", "south.csv"]
for day in range(1, 4):
    for minutes in [range(0, 1440, 5)] if IS_WHOLE else [range(0, 720, 5), range(720, 1440, 5)]:
        now = int(time.time())
        for late, name in enumerate(names):
            gauge.add(name, "".join(f"2026-06-0{day} {it // 60:02}:{it % 60:02},0.0\n" for it in minutes))
            os.utime(gauge / name, (now, now + late * (not FAULT)))
        gauge.sync()
    for name in names:
        if IS_WHOLE:
            subprocess.run(["gzip", "-S", f".{day}.gz", gauge / name], check=True)
        else:
            (gauge / name).rename(gauge / name.replace("csv", "old"))
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) < 6, f"{len(files)} of 6 days are listed: {sorted(files)}; exit {code}; warnings {warnings}")
