"""An archive with a room of 10 MB comes to have over 40 MB on its disk, when six gateways upload 8 MB each at once.

That stays once every upload is confirmed, with no alert. It breaks Q41.

The cause: an upload is checked against the room only as it begins (`is_within_quota`, in sync/src/transfer), and
`Store::set_quota` (store/src/store/room.rs) counts no spools. So all six are let in, two are kept, and the spools of
the other four stay on the disk.

Right: it stays near its room, as it does if the gateways take turns (--control).
"""

# Play: 60 s, race

from _share import *

A = [archive("small", "10MB", ask=["--fast"])] + [archive(f"a{i}") for i in range(4)]
lap, G = mesh(A, 3, [f"gauge{i}" for i in range(6)])
for gauge in G:
    gauge.put("video.mp4", os.urandom(8_000_000))
    gauge.flags += ["--rate-limit", "2MB"]
for gauge in G:
    gauge.start()
    FAULT or gauge("sync")
for gauge in G:
    gauge("sync")
used = lambda: int(sp.getoutput(f"du -sk {A[0].dir}/data").split()[-2]) * 1024
within(20, lambda: used() < 15_000_000)
verdict(used() >= 15_000_000, f"it has {used()} bytes, and the alerts {A[0].alerts()}")
