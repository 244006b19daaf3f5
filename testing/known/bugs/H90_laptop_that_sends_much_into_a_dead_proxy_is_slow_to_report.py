"""A laptop's proxy stops passing on what the laptop sends, and still brings what the archives send.
No archive answers any more. The laptop has just saved 500 kB, behind which its pings could be waiting.
So it takes those bytes for signs of life on a full line, and for about a minute says only that it cannot tell.

Right: it raises `holders_dark` or `offline` within 30 s, as it does if the proxy stops both ways (--control).
"""

# Play: 50 s, race

import itertools
import os
import time

from ..links import Link, in_background
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within


class Stalling(Link):
    is_stalled = False

    def _take_time(self, size, is_upwards):
        while self.is_stalled and (is_upwards or not FAULT):
            time.sleep(1)


with Mesh() as mesh:
    (gauge,), ada, line = mesh.usual(archives=5), mesh.admin, Stalling()

    def keep_saving():
        for number in itertools.count():
            gauge.call("put", "--wait", "--name", str(number), "-", data=bytes(300), check=False)
            time.sleep(1.5)

    line.guard(ada)
    ada.start()
    until(lambda: ada.call("status", "--check", check=False).returncode == 0, "the laptop is not well")
    in_background(keep_saving)
    time.sleep(12)
    line.is_stalled = True
    ada.put("photo.jpg", os.urandom(500_000))
    is_reported = within(30, lambda: {"holders_dark", "offline"} & set(alerts(ada)))
    verdict(is_reported, f"after 30 s it says only that {ada.status().get('unsure')}", is_race=FAULT)
