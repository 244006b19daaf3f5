"""`rclone copy --update`, or `--max-age`, keeps a thief's rows in its copy and exits 0, because a doubtful file is
dated 1970.

The folder was copied before the theft was known. The gateway is then removed, and its last version is suspect. S3 dates
the file 1970 "so that no client takes its own copy for current". But that is just the date that makes the two usual
ways of topping up a folder pass it over: they never GET it, so they are never refused. The copy keeps the forged bytes,
and nothing is said.

It breaks S3.md (that sentence, and "`rclone copy` reports each doubtful file ... and exits with 1") and P51. Right:
rclone fails, or its copy is the trusted version. With --control rclone has neither flag.
"""

# Play: 5 s, steady

import os
import subprocess

from _client import put, start_s3
from _mesh import FAULT, ROOT, bm, mesh, verdict

mesh()
address, key, secret = start_s3()
(ROOT / "rclone.conf").write_text(
    f"[mesh]\ntype = s3\nprovider = Other\naccess_key_id = {key}\nsecret_access_key = {secret}\nendpoint = http://{address}\n"
)
environment = {name: value for name, value in os.environ.items() if name != "AWS_CA_BUNDLE"}


def copy(*flags):
    command = [
        "rclone",
        "--config",
        ROOT / "rclone.conf",
        "--retries",
        "1",
        "copy",
        *flags,
        "mesh:blindmesh/gauge",
        ROOT / "copy",
    ]
    return subprocess.run(command, env=environment, capture_output=True).returncode


honest = put("level.csv", b"1.42\n")
put("level.csv", b"forged, 9.99\n")
assert copy() == 0
bm("ada", "remove", "gauge", "--yes", "--trust-through", honest)
assert bm("ada", "get", "gauge/level.csv", check=False).returncode == 3
codes = {" ".join(flags): copy(*flags) for flags in ([["--update"], ["--max-age", "24h"]] if FAULT else [[]])}
kept = (ROOT / "copy/level.csv").read_bytes()
verdict(0 in codes.values() and kept != b"1.42\n", f"rclone copy exits {codes}, and its copy is {kept}")
