"""A hostile archive takes a gateway's whole upload at once, drops it, and admits in `Progress` to only 120 bytes a
second. That is just above what counts as a crawl, so the gateway never tries another: 3 MB wait seven hours, with all
that is saved behind them, and no alert, while three honest archives are idle. THREAT_MODEL.md says that a liar keeps a
gateway "two minutes in all", and PROMISES.md that slow and lying archives are routed around.

Right: the gateway leaves within a few minutes. With `--control` the liar tells the truth of what it has had, and still
signs nothing.
"""

import os
import time

from ..hostile import Seized, first_choice
from ..keys import id_of
from ..links import in_background
from ..mesh import Mesh, alerts
from ..outcome import FAULT, race, until, verdict, within


class Liar(Seized):
    def on_Visit(self, line, nonce, *_):
        self.welcome(line, nonce, True)
        if nonce and not hasattr(line, "began"):
            line.began = time.monotonic()
            in_background(self.report, line)

    def on_Data(self, line, _lane, data):
        line.received += len(data)

    on_Batch = on_Data

    def on_Knock(self, line, *_):
        line.say("Progress", min(line.received, int(120 * (time.monotonic() - line.began))) if FAULT else line.received)

    def report(self, line):
        while True:
            self.on_Knock(line)
            time.sleep(0.3)


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    liar = Liar(first_choice(gauge, mesh.archives))
    until(lambda: len(liar.to_archives()) == 3, "the honest archives do not dial")
    gauge.start()
    race(
        within(60, lambda: gauge.status()["state"] == "ready" and id_of(gauge) in liar.lines),
        "the gateway does not visit the liar",
    )
    gauge.put("camera.jpg", os.urandom(3_000_000))
    time.sleep(2)
    gauge.put("level.csv", b"1.42\n")
    began = time.monotonic()
    is_replicated = within(270, lambda: gauge.status()["objects"]["unreplicated"] == 0)
    print(
        f"after {time.monotonic() - began:.0f} s: {gauge.status()['objects']['unreplicated']} of 2 objects are "
        f"unreplicated, alerts {alerts(gauge)}, "
        f"and the liar has had {liar.lines[id_of(gauge)].received} bytes"
    )
    verdict(is_replicated, "one archive keeps a gateway's objects from being replicated", is_race=True)
