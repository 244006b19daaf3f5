"""A gateway's monthly budget is spent, and a file's latest version rots on its card. The archives get the alert, but
reads give the older version with no warning. That breaks P40.

Right: the read exits 3, as it does with no budget (--control).
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
gauge = mesh.gauge
gauge.put("level.txt", b"old", "--wait")
radio = Firewall([gauge], [])
gauge.put("level.txt", noise(9000))
rot_unsent(gauge)
radio.allow(mesh.A)
gauge.start(*["--monthly-budget", "1kB"] * FAULT)
gauge.may("verify")
until(
    lambda: gauge.may("sync", "--timeout", "10s") and all("gateway_saved_lost" in it.alerts() for it in mesh.A),
    "the archives hear of no loss",
)
time.sleep(10)
read = mesh.ada.may("get", "gauge/level.txt")
verdict(is_silent(read), f"every archive shows gateway_saved_lost; get: {said(read)}")
