"""A gateway whose card had filled with spare copies once refused any sent file of over 16 MiB, for want of room.

Right: the copies make way, and the file is delivered.
"""

# Play: 40 s, steady

import os

from ..mesh import Mesh
from ..outcome import FAULT, verdict, within

CARD_BYTES = 280 << 20

with Mesh() as mesh:
    mesh.small_disk("gauge", CARD_BYTES)
    (gauge,) = mesh.usual()
    gauge.start(*([] if FAULT else ["--disk-budget", "10MB"]))
    for number in range(100):
        gauge.put(f"{number}.raw", os.urandom(CARD_BYTES // 100), "--wait")
    firmware, delivered = mesh.root / "firmware.bin", gauge.dir / "inbox/firmware.bin"
    firmware.write_bytes(os.urandom(60 << 20))
    mesh.admin.call("send", "gauge", firmware)
    has_come = within(60, lambda: gauge.call("sync", check=False) and delivered.exists())
    verdict(has_come and delivered.read_bytes() == firmware.read_bytes(), mesh.admin.call("orders", check=False).stdout)
