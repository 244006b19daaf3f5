"""A JSON array that gains readings is declared in `watch-logs`, yet every listing warns that it should be declared there.

With --days each file is a whole day of counts, all zero, and the later day has one more. The first day then leaves the listing.
Right: no warning, and with --days two files. With --control the second array does not begin with the first.
"""

# Play: 10 s, steady

import json
import sys

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, verdict

IS_DAYS = "--days" in sys.argv

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    folder = mesh.folder()
    gauge.configure('watch-logs = ["log.json"]')
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    for turn in range(2):
        readings = [0 if IS_DAYS else {"time": f"2026-05-04 08:{it:02}", "level": it} for it in range(23 + turn)]
        text = json.dumps(readings if FAULT else [turn, *readings], indent=1) + "\n"
        (mesh.root / "next").write_text(text)
        (mesh.root / "next").rename(folder / "log.json")
        gauge.call("sync")
        mesh.until_reads("gauge/log.json", text.encode())
    run = mesh.admin.call("ls", "gauge/", "--names", "--json")
    count = len(run.stdout.splitlines())
    verdict(b"watch-logs" not in run.stderr and count > IS_DAYS, f"{count} listed, and the warning {run.stderr[:300]}")
