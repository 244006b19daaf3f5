"""The carrier drops packets of over 1,400 bytes, and sends no ICMP. Small packets pass, but a picture never arrives.

With --narrow the limit is 1,000 bytes. With --laptop, a laptop behind the same link then reads the picture.
Right: the picture arrives. With --control every packet passes.
"""

# Play: 30 s, steady

import os
import sys

from ...fleet.links import Line
from ..mesh import RadioMesh
from ..outcome import FAULT, expect, said, verdict, within

LINE = Line(up_kbit=1000, round_trip_ms=100)

with RadioMesh(LINE, remote=("gauge", "ben")) as mesh:
    (gauge,) = mesh.usual()
    laptops = mesh.enrol("analyst", ["ben"]) if "--laptop" in sys.argv else []
    if FAULT:
        mesh.links.retune("field", LINE._replace(longest_packet=1000 if "--narrow" in sys.argv else 1400))
    picture = os.urandom(50_000)
    gauge.put("1.jpg", picture)
    gauge.start()
    is_sent = within(180, lambda: gauge.status()["objects"]["unreplicated"] == 0)
    print("It has cost", mesh.links.billed_bytes(), "bytes.")
    for laptop in laptops if is_sent else []:
        gauge.call("sync")
        read = laptop.call("get", "gauge/1.jpg", check=False)
        expect(read.stdout == picture, f"the laptop's read: {said(read)}")
    verdict(is_sent, "the picture does not arrive")
