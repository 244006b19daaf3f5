"""A gateway's node is restarted while `put --wait` waits for the archives. The command fails, though its data is saved and then replicated.

Right: it goes on waiting, and exits 0.
"""

# Play: 10 s, steady

import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    for archive in mesh.archives:
        archive.stop()
    gauge.start()
    (file := mesh.root / "level.csv").write_text("1.42")
    put = gauge.spawn("put", "--wait", file, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    until(lambda: gauge.status()["objects"]["unreplicated"] == 1, "nothing is saved")
    if FAULT:
        gauge.restart()
    for archive in mesh.archives:
        archive.start()
    until(lambda: gauge.call("sync", check=False).returncode == 0, "it is never replicated")
    verdict(put.wait(120) == 0, f"put exits {put.returncode}: {put.stderr.read()}")
