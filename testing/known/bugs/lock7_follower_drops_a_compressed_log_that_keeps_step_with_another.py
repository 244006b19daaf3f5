"""`tail --follow` never prints a second gauge's compressed log, if its values change just as the first gauge's do.

It takes that for a backup, and says so. Right: both logs are printed whole, as they are if neither is compressed (--control).
"""

# Play: 20 s, steady

import gzip
import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

TEXT = "".join(f"2026-06-01 {hour:02}:00,{0.2 * (hour > 11)}\n" for hour in range(24)).encode()

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, folder, printed = mesh.admin, mesh.folder(), mesh.root / "printed"
    (folder / "north.csv").write_bytes(TEXT + b"2026-06-02 00:00,0.0\n")
    (folder / ("south.csv" + ".gz" * FAULT)).write_bytes(gzip.compress(TEXT) if FAULT else TEXT)
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    until(lambda: gauge.call("sync") and len(admin.lines("ls", "--names", "gauge/")) == 2, "the logs are not saved")
    gauge.put("end", b"the end\n", "--wait")
    with open(printed, "w") as output:
        follower = admin.spawn("tail", "gauge/", "--follow", "--all", stdout=output, stderr=subprocess.DEVNULL)
    until(lambda: "the end" in printed.read_text(), "the follower stands still")
    follower.kill()
    counts = [printed.read_text().count(it) for it in ("north", "south")]
    verdict(counts == [25, 24], f"of 25 and 24 rows, {counts} were printed")
