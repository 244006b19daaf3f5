"""Root runs a gateway in a folder that another user has made, as in a container's mounted volume. A sound release is rolled out.

The launcher becomes that user, who can open nothing in the folder, so the node never starts again.
Right: the gateway runs, upgraded or not.
"""

# Play: 20 s, steady

import os

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict
from ..releases import Vault

with Mesh() as mesh:
    mesh.root.chmod(0o755)
    os.chown(mesh.folder("gauge"), *[1000 if FAULT else 0] * 2)
    [gauge] = mesh.usual()
    vault = Vault(mesh, [gauge])
    gauge.start()
    vault.roll_out()
    has_ended = lambda: gauge.process.poll() is not None
    outcomes = [("running", 1), ("refused", 0), ("went_back", 0)]
    until(lambda: has_ended() or vault.standing(gauge) in outcomes, "the rollout does not end")
    gauge.stop()
    trouble = gauge.try_start()
    verdict(not trouble, f"the gateway does not start: {trouble}")
