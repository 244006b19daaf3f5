"""The kernel kills a program on trial for its memory. systemd then stops the service, as it does by default, and starts it again.

The launcher takes that for a clean stop, so the trial goes on, and its short runs add up to a proof.
Right: the gateway goes back. With --control the launcher is not told to stop.
"""

# Play: 25 s, race

import os
import signal
import time

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict
from ..releases import Vault, on_trial

with Mesh() as mesh:
    [gauge] = mesh.usual()
    vault = Vault(mesh, [gauge], proof_s=3600)
    gauge.start()
    vault.roll_out()
    vault.wait_for(gauge, "on_trial", 0)
    os.kill(on_trial(gauge), signal.SIGKILL)
    time.sleep(0.02)
    if FAULT:
        gauge.restart()
    else:
        vault.wait_for(gauge, "went_back", 0)
    until(gauge.status, "the gateway does not answer")
    verdict(on_trial(gauge) is None, "the release that was killed is still on trial", is_race=True)
