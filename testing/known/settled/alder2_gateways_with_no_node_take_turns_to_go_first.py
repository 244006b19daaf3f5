"""Two gateways that sync by a timer hand the first place in a rollout to each other without end, and no other gateway is tried.

One that is to go first reports `refused`, so the laptop chooses the gateway that was last heard from. Once it is no longer first, it
reports `waiting` again, and may be chosen again. Each turn signs a rollout, which every gateway fetches.
Right: the gateway whose node runs goes first. With --control only one gateway has no node.
"""

# Play: 70 s, race

import time

from ..mesh import Mesh
from ..outcome import FAULT, verdict
from ..releases import Vault, labels

with Mesh() as mesh:
    steady, *timed = mesh.usual(gateways=("steady", "ford", "weir") if FAULT else ("steady", "ford"))
    vault = Vault(mesh, [steady])
    steady.start("--sync-interval", "1h")
    steady.call("sync")
    steady.stop()
    time.sleep(4)
    for gateway in timed:
        gateway.call("sync")
    mesh.admin.call("upgrade", "*", vault.sign(), "--first", "1")
    refusals = []
    for _ in range(6):
        # The steady gateway has its link at the start of each round, and the timers fire later.
        steady.start()
        steady.call("sync", check=False)
        time.sleep(2)
        if labels(steady):
            verdict(True, "", is_race=True)
        steady.stop()
        time.sleep(3)
        for gateway in timed * 2:
            gateway.call("sync")
        time.sleep(1)
        mesh.admin.call("sync")
        refusals += [it.name for it in timed if vault.standing(it)[0] == "refused"]
    verdict(False, f"the steady gateway still waits, and these have gone first and refused: {refusals}")
