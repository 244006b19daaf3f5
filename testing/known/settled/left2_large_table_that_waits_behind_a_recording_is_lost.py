"""A table of over 1 MiB waits behind a large recording, and its logger begins it again ten seconds later. Thirty looks
have seen its rows, and they are in no file and no version. The gateway only raises `watch_unsaved`.

It is what the fix of port17 leaves, and breaks P58. Right: the rows are saved. With --control there is no recording.
"""

# Play: 30 s, race

import random
import time

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

burst = csv(0, 40_000)
mesh()
gauge = Station("gauge", "--watch-logs", "burst*.csv", "--priority-high", "burst*.csv", "--hold-back", "*.raw").start()
if FAULT:
    samples = bytearray(random.randbytes(60_000_000))
    samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
    gauge.add("sound.raw", bytes(samples))
    time.sleep(3)
gauge.add("burst.csv", burst)
time.sleep(10)
(gauge / "burst.csv").write_text(csv(40_000, 10))
time.sleep(2)
# That only spares the test the rest of the packing.
(gauge / "sound.raw").write_bytes(b"")
gauge.sync(3, check=False)

rows = set(b"".join(gauge.mirror()[0].values()).decode().splitlines())
lost = len(set(burst.splitlines()) - rows)
verdict(lost, f"{lost} of 40000 rows are lost; alerts {[it['code'] for it in gauge.alerts()]}")
