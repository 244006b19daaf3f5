"""A gateway spends its monthly budget during a trial. `upgrade --stop` then never reaches it, and it passes for good.

Its link works, and it syncs after the stop. But it makes no call for a rollout's news once its budget is spent, and what it
did in the trial's first seconds is enough to pass. Right: it goes back. With `--control` the budget is not spent.

The launcher's clock runs 36 times too fast here. With `--hour` no clock is touched, and the trial has its whole hour.
"""

# Play: 120 s, steady

import json
import os
import sys
import time
from pathlib import Path

from ...fleet.samples import STAMP
from ..mesh import PROGRAM, Mesh, preload
from ..outcome import FAULT, setup, until, verdict, within
from ..releases import FAST_LAUNCHER

TRIAL_S = 3600 if "--hour" in sys.argv else 100


def sign_release(mesh):
    """The same program with the next serial, as docs/UPGRADES.md says to make one."""
    admin, vault = mesh.admin, mesh.folder("vault")
    (vault / "phrase").write_text(mesh.phrase)
    key = admin.lines("release", "key", vault / "key", "--mesh", admin.lines("charter")[0]["mesh"])[0]["release_key"]
    admin.call("charter", "--release-key", key, "--phrase-file", vault / "phrase")
    serial = int(next(STAMP.finditer(Path(PROGRAM).read_bytes()))[1]) + 1
    flags = ["--serial", serial, "--from", PROGRAM, "--patches-only", "--key", vault / "key"]
    admin.call("release", "sign", PROGRAM, *flags, "-o", vault / "release")
    return vault / "release"


def standing(node):
    return json.loads(node.call("upgrade", "--status", "--json", check=False).stdout)["gateways"][0]


with Mesh() as mesh:
    [gauge] = mesh.usual()
    admin, release = mesh.admin, sign_release(mesh)
    gauge.configure(f'monthly-budget = "{5 if FAULT else 500}MB"')
    gauge.env = {} if "--hour" in sys.argv else preload(mesh, FAST_LAUNCHER)
    gauge.start()
    gauge.env = {}
    gauge.call("sync")
    admin.call("upgrade", "*", release)
    until(lambda: b"blindmesh-release.txt" in admin.call("ls").stdout, "no trial begins")
    for number in range(110):
        gauge.put(f"{number}.raw", os.urandom(60_000))
    setup((gauge.call("sync", check=False).returncode != 0) == FAULT, "the budget is not as it should be")

    setup(standing(gauge)["state"] == "on_trial", "the trial is over before the stop")
    stop = admin.lines("upgrade", "--stop")[0]
    setup(stop["synced"] and stop["stopped"] == 1, "the stop does not reach the archives")

    def is_over():
        time.sleep(5)
        gauge.call("sync", check=False)
        run = gauge.call("upgrade", "--status", "--json", check=False)
        return run.stdout and json.loads(run.stdout)["gateways"][0]["state"] != "on_trial"

    setup(within(TRIAL_S + 120, is_over), "the trial never ends")
    time.sleep(3)
    end = standing(gauge)
    verdict(end["state"] == "went_back", f"after the stop, the gateway is {end['state']} release {end['release']}")
