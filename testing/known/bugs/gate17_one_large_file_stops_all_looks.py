"""While one large file is being packed, the gateway makes no look at all, so urgent rows wait and short-lived files are
lost.

A hydrophone drops a 40 MB recording into the folder. It is in `hold-back`, so it is not even to be sent. The watcher
packs it within its round, at about a second of a server's processor for each megabyte. Meanwhile a row of a
`priority-high` alarm is not saved, though the link is up and `watch-gather-for` is 2 s. A table that is in the folder
for 15 s, which is fifteen intervals, is never saved. There is no alert.

It breaks P62, P58 and P98. Right: other files are looked at between the blocks of a large one. --control has 40 MB that
do not compress.
"""

# Play: 105 s, race

import os
import time

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict, within

samples = bytearray(os.urandom(40_000_000))
if FAULT:
    samples[1::2] = samples[1::2].translate(bytes(it % 4 for it in range(256)))  # Samples of ten bits.
mesh()
gauge = Station(
    "gauge", "--watch-gather-for", "2s", "--hold-back", "*.raw", "--priority-high", "alarms", interval="1s"
).start()
gauge.add("alarms/flood.csv", csv(0, 1))
gauge.sync()
(gauge / "sound.tmp").write_bytes(samples)
(gauge / "sound.tmp").rename(gauge / "sound.raw")
time.sleep(3)

gauge.add("alarms/flood.csv", csv(1, 1))
gauge.add("spool/table.csv", csv(10, 10))
began = time.monotonic()
has_arrived = lambda: gauge.get("alarms/flood.csv")[0] == (gauge / "alarms/flood.csv").read_bytes()
is_late, alerts = not within(15, has_arrived), gauge.alerts()
(gauge / "spool/table.csv").unlink()
if not within(80, has_arrived):
    verdict(True, f"the alarm's row has not arrived after {time.monotonic() - began:.0f} s; alerts: {alerts}")
took = time.monotonic() - began
gauge.sync()
verdict(
    is_late,
    f"the alarm's row took {took:.0f} s; alerts meanwhile: {alerts}; get spool/table.csv exits {gauge.get('spool/table.csv')[1]}",
)
