"""A release that has already failed on a gateway that went first is sent on to a gateway that was to wait.

Two gateways go first. The release crashes on one, which goes back, and the office sees that. The other is then heard to refuse,
so the laptop puts a third in its place, which restarts into the release that is known to fail.
Right: the rest wait, as with 2e17df333. With --control the second gateway does not refuse, but stays silent.
"""

# Play: 60 s, steady

import time

from ..mesh import Mesh
from ..outcome import FAULT, setup, verdict, within
from ..releases import Vault

with Mesh() as mesh:
    ford, weir, later = mesh.usual(gateways=("ford", "weir", "later"))
    vault = Vault(mesh, [ford, weir, later])
    later.call("sync")
    time.sleep(4)
    ford.start(), ford.call("sync"), weir.call("sync")
    time.sleep(3)
    mesh.admin.call("upgrade", "*", vault.sign("\nexit 1"), "--first", "2")
    plan = mesh.admin.call("upgrade", "--status", check=False).stdout.decode().splitlines()[1]
    setup("ford" in plan and "weir" in plan, plan)
    vault.wait_for(ford, "went_back", 0)
    later.start()

    def has_tried():
        for node in [weir] * FAULT + [mesh.admin, later]:
            node.call("sync", check=False)
        return vault.standing(later)[0] in ("on_trial", "went_back")

    verdict(not within(25, has_tried), mesh.admin.call("upgrade", "--status", check=False).stdout.decode())
