"""A new gateway has a link of 256 kbit/s, with no loss and a round trip of 6 s. Its first reading never arrives.

The archives have not heard of its admission. They give a stranger too little time to send the record that admits it.
Right: the reading arrives, also with --longer, where the round trip is 10 s. With --control it is 3 s.
"""

# Play: 70 s, steady

import sys

from ...fleet.links import Line
from ..mesh import RadioMesh, knows
from ..outcome import FAULT, setup, verdict, within

ROUND_TRIP_MS = 3_000 if not FAULT else 10_000 if "--longer" in sys.argv else 6_000

with RadioMesh(Line(256, 256, ROUND_TRIP_MS)) as mesh:
    mesh.usual(gateways=["weir"])
    (gauge,) = mesh.enrol("gateway", ["gauge"], "--sync-timeout", "0s")
    setup(not any(knows(archive, "gauge") for archive in mesh.archives), "an archive has heard of the gateway")
    gauge.put("level.csv", b"1.42\n")
    gauge.start()
    is_sent = within(ROUND_TRIP_MS / 40, lambda: gauge.status()["objects"]["unreplicated"] == 0)
    verdict(is_sent, "the reading does not arrive")
