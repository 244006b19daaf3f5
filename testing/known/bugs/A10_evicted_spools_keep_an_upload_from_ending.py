"""A hostile archive keeps four long spools of rubbish on each honest archive, in a gateway's name. Each new one evicts
the shortest, which is the gateway's real one. On a link that drops every few seconds, a large object then starts again
each time, and is never replicated, at any cost in radio bytes. The liar needs no id. THREAT_MODEL.md calls this a
delay. It breaks "a gateway sends each byte once", and "a broken upload carries on where it stopped", without end.

Right: what an archive forwards is kept under its own name, and can never evict or alter what the producer sent.
"""

import os
import time

from ..hostile import Seized, first_choice
from ..keys import id_of
from ..links import Link, in_background
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict
from ..wire import LARGE

SIZE = 1_000_000


def evict(line, producer):
    for _ in range(3):
        id = os.urandom(32)
        for offset in range(0, 2 * SIZE, 50_000):
            line.say("Forward", [producer, LARGE, [1, [id, 4 * SIZE]], offset, bytes(50_000)])
    while True:
        line.say("Forward", [producer, LARGE, [1, [os.urandom(32), 4 * SIZE]], 0, b"x"])
        time.sleep(0.05)


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    first = first_choice(gauge, mesh.archives)
    liar, link = Seized(next(it for it in mesh.archives if it is not first)), Link()
    until(lambda: len(liar.to_archives()) == 3, "the honest archives do not dial")
    for line in liar.to_archives() if FAULT else []:
        in_background(evict, line, id_of(gauge))
    link.rate = 100_000
    gauge.start("--proxy", link.url, "--rate-limit", "100kB", "--sync-interval", "1s")
    gauge.put("camera.jpg", os.urandom(SIZE))
    for rounds in range(1, 31):
        link.up = True
        time.sleep(4)
        link.cut()
        time.sleep(1)
        status = gauge.status()
        if not status["objects"]["unreplicated"]:
            break
    print(
        f"after {rounds} spells of link: {status['objects']['unreplicated']} unreplicated, and "
        f"{status['link']['sent']} bytes sent for {SIZE}; alerts {alerts(gauge)}"
    )
    verdict(
        not status["objects"]["unreplicated"],
        "an archive that is not even the gateway's keeps its upload from ever ending",
        is_race=True,
    )
