"""A gateway that only runs `put` and `sync`, with no running node, is chosen to go first, and holds up the whole rollout for good.

It can never begin a trial. Yet it reports that it waits for a quorum, which it has, and `upgrade --status` exits 0.
Right: it begins its trial, or it reports `refused`, or the rest do not wait for it.
"""

# Play: 50 s, steady

import json
import time

from ..mesh import Mesh
from ..outcome import FAULT, verdict, within
from ..releases import sign_release

with Mesh() as mesh:
    steady, timed = mesh.usual(gateways=("steady", "timed"))
    admin, release = mesh.admin, sign_release(mesh)
    steady.start()
    steady.call("sync")
    time.sleep(3)
    if not FAULT:
        timed.start()
    timed.put("level.csv", b"1.42\n"), timed.call("sync")
    time.sleep(3)

    # The gateway that was last heard from goes first.
    admin.call("upgrade", "*", release, "--first", "1")

    def moves():
        global status
        for node in timed, steady, admin:
            node.call("sync", check=False)
        status = admin.call("upgrade", "--status", "--json", check=False)
        return any(it["state"] in ("on_trial", "refused") for it in json.loads(status.stdout)["gateways"]) or time.sleep(2)

    is_right = within(40, moves)
    lines = [(it["station"], it["state"], it["why"]) for it in json.loads(status.stdout)["gateways"]]
    verdict(is_right, f"after many syncs, `upgrade --status` exits {status.returncode} with {lines}")
