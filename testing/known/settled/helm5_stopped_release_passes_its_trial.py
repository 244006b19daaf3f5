"""`upgrade --stop` reaches the archives half way through a gateway's trial, and the gateway passes all the same, for good.

A program on trial calls the archives when it starts, and not again before it tells its launcher that it works. So a quiet gateway
whose idle connection has ended passes without hearing of the stop, though its link works. It never goes to a lower serial.
Right: it goes back, as `upgrade --stop` says.

The launcher's clock runs 36 times too fast here. With `--hour` no clock is touched, and the trial has its whole hour.
"""

# Play: 120 s, steady

import json
import sys
import time

from ..mesh import Mesh, preload
from ..outcome import FAULT, setup, until, verdict, within
from ..releases import FAST_LAUNCHER, sign_release, stage


def start_with_a_short_trial(gauge, *flags):
    gauge.env = {} if "--hour" in sys.argv else preload(gauge.mesh, FAST_LAUNCHER)
    gauge.start(*flags)
    gauge.env = {}


TRIAL_S = 3600 if "--hour" in sys.argv else 100

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, release = mesh.admin, sign_release(mesh)
    start_with_a_short_trial(gauge, "--sync-interval", "6h")
    gauge.call("sync")
    admin.call("upgrade", "*", release)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")
    time.sleep(TRIAL_S * 0.3)
    # An idle connection would bring the stop. Here it ends, as it does whenever a modem hangs up.
    for archive in mesh.archives if FAULT else []:
        archive.restart()
        mesh.settle()
    time.sleep(TRIAL_S * 0.2)

    stop = admin.lines("upgrade", "--stop")[0]
    setup(stop["synced"] and stop["stopped"] == 1 and stage(admin) == "on_trial", "the stop came outside the trial")
    setup(within(TRIAL_S + 120, lambda: stage(admin) != "on_trial" or time.sleep(1)), "the trial never ends")
    (end,) = json.loads(admin.call("upgrade", "--status", "--json", check=False).stdout)["gateways"]
    verdict(end["state"] == "went_back", f"the rollout was stopped in its trial, and it is {end['state']} release {end['release']}")
