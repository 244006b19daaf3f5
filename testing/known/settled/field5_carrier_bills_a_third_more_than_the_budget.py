"""The budget counts TCP payload, and a carrier counts IP packets. For a logger's rows that is over a third more.

With --pictures, pictures are sent over a link that loses packets. With --unanswered, the link drops everything.
Right: the two counts are within a tenth of each other, and dials that nobody answers soon stop, until `sync`.
"""

# Play: 30 s, steady

import os
import sys
import time

from ...fleet.links import Line
from ..mesh import RadioMesh
from ..outcome import expect, until, verdict

LINE = Line(up_kbit=1000, round_trip_ms=300, loss=0.03 if "--pictures" in sys.argv else 0)

with RadioMesh(LINE) as mesh:
    (gauge,) = mesh.usual()
    spent = lambda: gauge.status()["link"]["spent"]
    if "--unanswered" in sys.argv:
        mesh.links.retune("field", LINE._replace(loss=1))
        gauge.put("level.csv", b"1.42\n")
        gauge.start("--monthly-budget", "200kB")
        time.sleep(150)
        expect(mesh.links.billed_bytes() < 20_000, f"150 s of dials have cost {mesh.links.billed_bytes()} bytes")
        mesh.links.retune("field", LINE)
        gauge.call("sync")
    else:
        gauge.start("--monthly-budget", "2GB")
        for row in range(10):
            data = os.urandom(100_000) if "--pictures" in sys.argv else b"1.42\n"
            gauge.put(f"{row}.dat", data)
            until(lambda: gauge.status()["objects"]["unreplicated"] == 0, "it is not sent")
            time.sleep(1)
    counted, billed = spent(), mesh.links.billed_bytes()
    print(f"The gateway has counted {counted} bytes, and the carrier {billed}.")
    verdict(abs(billed - counted) < billed / 10, f"the gateway has counted {counted} bytes, and the carrier {billed}")
