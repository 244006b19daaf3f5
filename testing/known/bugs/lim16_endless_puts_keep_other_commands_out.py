"""With 256 runs of `put` whose input never ends, a gateway answers no other command. That breaks P113.

Right: `status` still answers.
"""

# Play: 40 s, race

import subprocess
import time

from testing.fleet.machine import was_killed

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.start()
    streams = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    puts = [gauge.spawn("put", "--name", f"{number}.csv", "-", **streams) for number in range(260 if FAULT else 20)]
    time.sleep(10)
    run = gauge.run("status", limit_s=20)
    verdict(not was_killed(run) and run.returncode == 0, said(run), is_race=True)
