"""A gateway is over its allowance. An archive with a new disk has forgotten that, and takes one more object, which the
others decline. The gateway is removed, as the handbook says, which ends `over_allowance`. Every archive that is
restarted then stays `catching_up`, and after three, every other station's reads warn, and S3 gives 503. READING.md: "A
doubt about one station never stops you from reading another."

Right would be ready archives, and the other station's files. `--control` sets no allowance.
"""

import os
import shutil
import time

from ..hostile import first_choice
from ..mesh import Mesh, alerts, held
from ..outcome import FAULT, race, said, until, verdict, within

with Mesh() as mesh:
    gauge, weir = mesh.usual(archives=8, gateways=("gauge", "weir"))
    # A gateway that is declined at its first choice may not go on to this one.
    fresh = first_choice(gauge, mesh.archives)
    others = [archive for archive in mesh.archives if archive is not fresh]
    weir.put("level.txt", b"1.20\n", "--wait")
    gauge.put("history.bin", os.urandom(500_000), "--wait")
    for archive in mesh.archives:
        until(lambda: archive.status()["objects"]["held"] == 2, f"{archive.name} does not get both objects")
    if FAULT:
        mesh.admin.call("allow", "100kB", "gauge")
        mesh.settle()
    fresh.stop()
    shutil.rmtree(fresh.dir / "data")
    fresh.start()
    fresh.call("sync")

    gauge.put("photo.jpg", os.urandom(200_000))
    has_photo = lambda: gauge.call("sync", "--timeout", "10s", check=False) and held(fresh) == 3
    race(within(90, has_photo), "the photo reaches no archive")
    mesh.admin.call("remove", "gauge", "--yes")
    time.sleep(2)

    # A round of restarts, one at a time, as for an upgrade.
    syncs = []
    for archive in others[:4]:
        archive.restart()
        syncs.append(archive.call("sync", "--timeout", "20s", check=False).returncode)
    time.sleep(45)
    states = {archive.name: (archive.status()["state"], alerts(archive)) for archive in mesh.archives}
    listing = mesh.admin.call("ls", "--names", "weir/", check=False)
    print(f"`sync` after each restart exits {syncs}. Later: {states}\n`ls weir/`: {said(listing)}")
    is_right = listing.returncode == 0 and not listing.stderr and all(state == "ready" for state, _ in states.values())
    verdict(
        is_right,
        "one declined batch keeps restarted archives catching up, and that puts other stations' reads in doubt",
    )
