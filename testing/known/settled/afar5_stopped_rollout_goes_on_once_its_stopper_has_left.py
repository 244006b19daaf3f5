"""One admin rolls a release out, and shuts the laptop. Another stops it, and that one's laptop is later retired.

The rollout is in force again, and gateways take the release that was stopped. Right: it stays stopped.
"""

# Play: 30 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, verdict
from ..releases import Vault

with Mesh() as mesh:
    [gauge] = mesh.usual()
    ben, cleo = mesh.enrol("analyst", ["ben", "cleo"], "--admin")
    vault = Vault(mesh, [gauge])
    vault.roll_out()
    ben.call("upgrade", "--stop", "--sync-timeout", "4m")
    if FAULT:
        cleo.call("remove", "ben", "--not-stolen", "--keep-deeds", "--yes", "--sync-timeout", "4m")
    rollouts = cleo.lines("upgrade", "--status", check=False)[0]["rollouts"]
    verdict(not rollouts, f"these are in force: {rollouts}")
