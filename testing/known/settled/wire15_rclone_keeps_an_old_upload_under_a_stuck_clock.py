"""With S3.md's own two rclone commands, a laptop keeps the first version of a file for ever, if the logger's clock
stands still.

A logger with no clock dates every file 2000-01-01, as Arduino's SD library does, and status.csv always has one size.
`rclone move` on the gateway stores that date as `x-amz-meta-mtime`. `rclone copy` on the laptop is given it back, finds
the same size and time, and exits 0. The uploads may be days apart, unlike those of client17.

It breaks P50. Right: the copy is the later upload. With --control the logger's clock runs.
"""

# Play: 10 s, race

import os
import subprocess
import time

from _client import start_s3
from _mesh import FAULT, LOGGER, ROOT, bm, mesh, verdict


def rclone(node, *words):
    address, key, secret = node
    remote = {
        "TYPE": "s3",
        "PROVIDER": "Other",
        "ACCESS_KEY_ID": key,
        "SECRET_ACCESS_KEY": secret,
        "ENDPOINT": f"http://{address}",
    }
    env = {"PATH": os.environ["PATH"], "HOME": str(ROOT)} | {
        f"RCLONE_CONFIG_MESH_{name}": value for name, value in remote.items()
    }
    subprocess.run(["rclone", "-q", *words], env=env, check=True, timeout=60)


mesh()
gateway, laptop = start_s3("gauge"), start_s3()
for row in "level,0100\n", "level,2400\n":
    (LOGGER / "status.csv").write_text(row)
    if FAULT:
        os.utime(LOGGER / "status.csv", (946_684_800, 946_684_800))
    rclone(gateway, "move", "--no-check-dest", "--s3-no-head", LOGGER, "mesh:blindmesh")
    bm("gauge", "sync")
    rclone(laptop, "copy", "mesh:blindmesh/gauge", ROOT / "copy")
    time.sleep(1.5)
copy = (ROOT / "copy/status.csv").read_text()
verdict(copy != row, f"the mesh has {bm('ada', 'get', 'gauge/status.csv').stdout}, and rclone has left {copy!r}")
