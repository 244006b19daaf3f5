"""With no node running, an analyst types `blindmesh get a | sort | blindmesh put --name b -`. `put` takes the folder
and waits for its input, and `get` waits a minute for the folder and fails. `put` then saves 0 bytes as the latest
version of b, and the pipeline exits 0. If `get` comes first, neither ends well. That breaks "commands work whether or
not the node is running".

Right: the pipeline saves the sorted file. The control has a node running.
"""

import subprocess

from ..mesh import PROGRAM, Mesh
from ..outcome import FAULT, PATIENCE_S, verdict

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    rows = b"1,2\n" * 500_000
    gauge.put("level.csv", rows, "--wait")
    admin.put("sorted.csv", b"last week's result", "--wait")
    if not FAULT:
        admin.start()
    line = '(sleep 0.5; "$0" --dir "$1" get gauge/level.csv) | sort | "$0" --dir "$1" put --name sorted.csv -'
    run = subprocess.run(["sh", "-c", line, PROGRAM, admin.dir], capture_output=True, timeout=PATIENCE_S)
    now = admin.call("get", "admin/sorted.csv").stdout
    verdict(
        now == rows,
        f"the pipeline exits {run.returncode}, and sorted.csv now has {len(now)} bytes: {run.stderr[-150:]}",
        is_race=True,
    )
