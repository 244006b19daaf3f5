"""A laptop is removed while a gateway has a picture waiting. The gateway sends it, a second picture is saved meanwhile, and the
radio drops once, between the end of the first and the end of the second. All three archives are up, and hold the first picture.
Yet they sign that it is lost: the gateway raises `below_three`, and `sync` exits 3 with "every archive has lost some data of this
machine's". That breaks P4, P20, Q123 and Q128. It may be the cause of `last5`.

Right: `sync` exits 0 and nobody speaks of a loss, as when no laptop is removed (--control).
"""

# Play: 30 s, race

import os
import time

from testing.fleet.links import Line

from ..mesh import RadioMesh, alerts
from ..outcome import FAULT, race, until, verdict

with RadioMesh(Line(up_kbit=2000, down_kbit=8000, round_trip_ms=200)) as mesh:
    (gauge,) = mesh.usual()
    mesh.enrol("analyst", ["ben"])
    mesh.settle()
    gauge.put("first", b"1", "--wait")

    mesh.links.cut("radio", ["field"], None, "reset")
    gauge.start()
    one = os.urandom(2_000_000)
    gauge.put("one.jpg", one)
    if FAULT:
        mesh.admin.call("remove", "ben", "--yes")
        mesh.settle()
    mesh.links.mend("radio")
    gauge.call("sync", "--timeout", "0s", check=False)

    def arrived():
        sizes = [0]
        for spool in (file for archive in mesh.archives for file in archive.dir.glob("data/spool/*")):
            try:
                sizes.append(spool.stat().st_size)
            except FileNotFoundError:
                pass
        return max(sizes)

    def waiting():
        return gauge.status()["objects"]["unreplicated"]

    until(lambda: arrived() > 200_000 or not waiting(), "the first picture does not set out")
    gauge.put("two.jpg", os.urandom(2_500_000))
    race(waiting() == 2, "the first picture arrived before the second was saved")
    until(lambda: waiting() < 2, "no picture arrives")
    mesh.until_reads("gauge/one.jpg", one)
    mesh.links.cut("radio", ["field"], None, "reset")
    race(waiting() == 1, "both pictures arrived before the radio dropped")
    time.sleep(3)
    mesh.links.mend("radio")

    sync = gauge.call("sync", check=False)
    raised = alerts(gauge)
    is_readable = mesh.read("gauge/one.jpg").stdout == one
    verdict(
        sync.returncode == 0 and "below_three" not in raised,
        f"sync: exit {sync.returncode}, {sync.stderr.decode()!r}; alerts {raised}; the picture reads: {is_readable}",
        is_race=True,
    )
