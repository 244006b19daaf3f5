"""A laptop that sends messages boots with its clock in the past, as one with no battery does, and the clock is then
put right. Every station is "overdue", though each sent data seconds ago, until each next sends. That breaks "no rule
depends on a clock being right" and "a healthy mesh raises no alarm" (P20, P29, P103). Silence should be measured by a
clock that cannot jump, at least while the node runs.
"""

import time

from ..mesh import Mesh, alerts, wrong_clock
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    clock, laptop = mesh.root / "clock", mesh.admin
    clock.write_text("-40d" if FAULT else "+0")
    laptop.stop()
    laptop.env = wrong_clock(FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_CACHE_DURATION="1")
    laptop.start("--notify", "command:true")
    laptop.env = {}
    mesh.settle()
    time.sleep(5)
    gauge.put("level", b"1.42", "--wait")
    until(lambda: laptop.lines("stations")[0]["state"] == "sending", "the station is not seen to send")
    time.sleep(15)
    clock.write_text("+0")
    is_raised = within(120, lambda: "no_data" in alerts(laptop))
    verdict(not is_raised, "no_data stands once the clock is right, for a station that has just sent")
