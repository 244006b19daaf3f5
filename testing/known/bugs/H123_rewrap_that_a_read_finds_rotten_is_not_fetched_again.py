"""A rewrap rots on an archive, and another archive asks for it before the scrub comes to it. The archive drops it, but
goes on listing it, counts no damage, and does not fetch it again. This replays the simulator's run that showed it.

Right: the archive fetches the rewrap again, and the run converges.
"""

import os
import subprocess
from pathlib import Path

from ..outcome import PATIENCE_S, race, verdict

simulator = Path(os.environ["BLINDMESH"]).with_name("blindmesh-sim")
race(os.access(simulator, os.X_OK), f"{simulator} is not built")
try:
    run = subprocess.run([simulator, "--erasure", "--replay", "4321580"], capture_output=True, timeout=PATIENCE_S)
except (OSError, subprocess.TimeoutExpired) as error:
    race(False, error)
# A change to the engine or the model can make this seed tell another story.
is_shown = b'converges: objects are missing\nStatus { name: "archive-1"' in run.stdout
verdict(not is_shown, "archive-1 is left without a rewrap that the others have", is_race=True)
