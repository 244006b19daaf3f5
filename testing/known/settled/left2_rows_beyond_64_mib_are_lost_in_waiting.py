"""Over 64 MiB of rows wait behind a large recording, and their logger begins the file again.

Right: the rows are saved. With --control the file is not begun again.
"""

# Play: 60 s, race

import random
import time

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

burst = "".join(f"{row},{'0' * 1700}\n" for row in csv(0, 40_000).splitlines())
mesh()
gauge = Station("gauge", "--priority-high", "burst*.csv", "--hold-back", "*.raw").start()
if FAULT:
    samples = bytearray(random.randbytes(60_000_000))
    samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
    gauge.add("sound.raw", bytes(samples))
    time.sleep(3)
gauge.add("burst.csv", burst)
time.sleep(10)
if FAULT:
    (gauge / "burst.csv").write_text(csv(40_000, 10))
time.sleep(2)
# That only spares the test the rest of the packing.
(gauge / "sound.raw").write_bytes(b"")
gauge.sync(3, check=False)

rows = set(b"".join(gauge.mirror()[0].values()).decode().splitlines())
lost = len(set(burst.splitlines()) - rows)
verdict(lost, f"{lost} of 40000 rows are lost; alerts {[it['code'] for it in gauge.alerts()]}")
