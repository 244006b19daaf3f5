"""A gateway saves an honest file with no link, and sends it only after the time of the theft. `remove --trust-before`
that time then refuses, so the gateway stays in until the admin has found another way. It breaks P29 and P83.

Right: the gateway is removed, as it is if the file had arrived in time (--control).
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh()
mesh.gauge.put("first.txt", b"true", "--wait")
radio = Firewall([mesh.gauge], [] if FAULT else mesh.A)
mesh.gauge.put("level.txt", b"true", *["--wait"] * (not FAULT))
time.sleep(5)
theft = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(5)
radio.allow(mesh.A)
mesh.gauge("sync")
removal = mesh.ada.may("remove", "gauge", "--trust-before", theft, "--yes")
verdict(removal.rc, f"remove exits {removal.rc}: {removal.err[-400:]!r}")
