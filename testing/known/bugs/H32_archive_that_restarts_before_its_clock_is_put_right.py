"""An archive that sends messages boots with its clock in the past, hears from a station, and is restarted. Its clock is then
put right. It mends only the times that its last process noted, so the station is "overdue" until it next sends.

Right: a station that has just sent is not overdue, as it is not with no restart (--control).
"""

import json
import time

from ..mesh import Mesh, wrong_clock
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    (gauge,), archive, clock = mesh.usual(), mesh.archives[0], mesh.root / "clock"
    flags, noted = ["--notify", "command:true"], archive.dir / "monitor/stations.json"
    looked_at = lambda: json.loads(noted.read_text())["looked_at"]
    state = lambda: archive.lines("stations")[0]["state"]

    def set_clock(offset):
        clock.with_suffix(".new").write_text(offset)
        clock.with_suffix(".new").rename(clock)

    set_clock("-40d")
    archive.env = wrong_clock(FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_NO_CACHE="1")
    archive.restart(*flags)
    until(noted.exists, "it does not look at the stations")
    gauge.put("level", b"1.42", "--wait")
    until(lambda: state() == "sending", "the station is not seen to send")
    if FAULT:
        until(lambda: json.loads(noted.read_text())["by_name"]["gauge"]["last_data"], "it does not note the data")
        time.sleep(2)  # Its times are in whole seconds.
        archive.restart(*flags)
    set_clock("+0")
    until(lambda: looked_at() > time.time() - 86_400 and state() != "not_known", "it does not look again")
    verdict(state() != "overdue", "a station that has just sent is overdue once the clock is right")
