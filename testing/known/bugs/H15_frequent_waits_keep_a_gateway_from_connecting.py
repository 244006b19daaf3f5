"""Each `put --wait` or `sync` calls off the dials that are under way, if 1.25 s have passed since the last did. On a
satellite link (a round trip of 1.2 s) a handshake takes longer than that. So a logger that starts a `put --wait` every
second keeps its gateway from ever reaching an archive, on a sound link, and no alert is raised.

Right would be that the readings are replicated within seconds, as they are without `--wait` (`--control`).
"""

import subprocess
import time

from ..links import Link
from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    link = Link(delay_s=0.6).guard(gauge)
    link.cut()
    gauge.start()
    puts, began = [], time.monotonic()
    for second in range(120):
        if second == 3:
            link.up = True
        wait = ["--wait"] if FAULT else []
        puts.append(
            subprocess.Popen(
                gauge.command("put", *wait, "--name", f"{second}.csv", "-"),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
            )
        )
        puts[-1].stdin.write(b"1.42\n")
        puts[-1].stdin.close()
        if count := max(archive.status()["objects"]["held"] for archive in mesh.archives):
            print(f"after {second} s an archive has {count} readings")
            verdict(True, "", is_race=True)
        time.sleep(max(0, began + second + 1 - time.monotonic()))
    status = gauge.status()
    verdict(
        False,
        f"after two minutes of sound link, no archive has any of {status['objects']['unreplicated']} readings; "
        f"alerts: {alerts(gauge)}",
    )
