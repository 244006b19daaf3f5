"""A table that thirty looks have seen is never saved, with no alert, if it waits behind a large file and is then begun again.

A recording of 60 MB is being packed. A fast logger writes a burst of 300 kB of rows, and ten seconds later begins the file again
for the next burst. The first is in no file and no version, and `sync` exits 0 and says nothing. It is gate17 again, for a file
of over 256 kB, even one of high priority. With --alone there is no recording, and the burst is so large that its own packing is too slow.

It breaks P58 (every ended row is saved at the next look), P64 and WATCHING.md ("so rows do not wait for it").
The cause is `NodeOutlet::save` in frontends/src/watch/outlet.rs. The large piece that is begun takes every turn until it ends,
and a piece that was put off, or is `Read::Changed`, is dropped with no word. Right: the rows are saved, or an alert
says that they were lost. With --control there is no recording.
"""

# Play: 40 s, race

import random
import sys
import time

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

IS_ALONE = FAULT and "--alone" in sys.argv
burst = csv(0, 8000)
if IS_ALONE:
    burst = "".join(f"{row},{random.randbytes(900).hex()}\n" for row in burst.splitlines())

mesh()
gauge = Station("gauge", "--watch-logs", "burst*.csv", "--priority-high", "burst*.csv", "--hold-back", "*.raw").start()
if FAULT and not IS_ALONE:
    samples = bytearray(random.randbytes(60_000_000))
    samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
    gauge.add("sound.raw", bytes(samples))
    time.sleep(3)
gauge.add("burst.csv", burst)
time.sleep(10)
(gauge / "burst.csv").write_text(csv(8000, 10))
time.sleep(2)
# That only spares the test the rest of the packing.
(gauge / "sound.raw").write_bytes(b"")
synced = gauge.sync(3, check=False)

rows = set(b"".join(gauge.mirror()[0].values()).decode().splitlines())
lost, alerts = len(set(burst.splitlines()) - rows), gauge.alerts()
verdict(lost and not alerts, f"{lost} of 8000 rows are lost; alerts {alerts}; sync exits {synced.returncode}: {synced.stderr}")
