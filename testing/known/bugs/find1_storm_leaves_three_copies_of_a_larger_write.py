"""In a storm, a confirmed write of over 32 KiB still has only its first three copies seconds later, so a read is refused once those three go dark.

Right: with three of nine archives dark, a write that was confirmed three seconds earlier can be read (P161).
With --control the other gateways are quiet.
"""

# Play: 60 s, race, heavy

import json
import os
import signal
import subprocess
import time

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict

PICTURE = os.urandom(100_000)

with Mesh() as mesh:
    gauge, *crowd = mesh.usual(archives=9, gateways=["gauge"] + [f"camera-{number}" for number in range(24)])
    gauge.start()
    gauge.call("sync")
    for camera in crowd if FAULT else ():
        camera.put("film.bin", os.urandom(4_000_000))
    for camera in crowd if FAULT else ():
        camera.start("--rate-limit", "60kB")
    received = lambda: [archive.status()["link"]["received"] for archive in mesh.archives]
    before = received()
    FAULT and until(lambda: all(now > then + 200_000 for now, then in zip(received(), before)), "not every archive is in the storm")

    with gauge.spawn("events", "--json", stdout=subprocess.PIPE) as events:
        events.stdout.readline()
        id = gauge.put("flood.jpg", PICTURE, "--wait")
        holders = next(event["holders"] for event in map(json.loads, events.stdout) if event["event"] == "replicated" and id in event["ids"])
        events.kill()
    time.sleep(3)
    for archive in mesh.archives:
        archive.name in holders and archive.stop(signal.SIGKILL)
    get = mesh.admin.call("get", "gauge/flood.jpg", check=False)
    verdict(get.stdout == PICTURE, f"with {holders} dark, get gives {said(get)}")
