"""`get -r --until` gives nothing of a declared JSON log that was begun in the period, and has gained readings since.

Right: the readings of 1 November. With --control the log has a line for each reading, and no brackets.
"""

# Play: 10 s, steady

import json
import os

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log, readings = mesh.folder() / "log.json", []
    gauge.configure('watch-logs = ["log.json"]')
    for day in (1, 6):
        # No scan may see the file before it has its date.
        gauge.stop()
        readings.append({"time": f"2026-11-{day:02} 00:00", "level": day})
        log.write_text((json.dumps(readings, indent=1) if FAULT else "\n".join(map(json.dumps, readings))) + "\n")
        os.utime(log, (1_793_491_200 + (day - 1) * 86_400,) * 2)
        gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
        gauge.call("sync")
        mesh.until_reads("gauge/log.json", log.read_bytes())
    run = mesh.admin.call("get", "-r", "gauge/", "--until", "2026-11-03", "-o", mesh.root / "out", check=False)
    has_rows = any(b"2026-11-01" in path.read_bytes() for path in (mesh.root / "out").rglob("log*"))
    verdict(has_rows, f"the readings of 1 November are left out: {said(run)}")
