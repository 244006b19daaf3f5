"""`rclone copy` keeps an old copy for good if the file came through S3 twice in one second, with one size.

S3.md tells users to prefer `rclone copy` to `aws s3 sync` because it keeps no old copy. The server makes that so by
giving rclone a time of its own for versions that share a second, but leaves that out for uploads. So a file of state
that a logger uploads twice within a second of its gateway's clock, with a copy between, stays old in the folder, and
rclone exits 0.

It breaks S3.md ("Use `rclone copy` without `--checksum`") and P50. Right: the copy is the last version. With --control
both versions are saved with `put`.
"""

# Play: 10 s, race

import os
import subprocess
import sys
import time

from _client import put, start_s3
from _mesh import FAULT, ROOT, bm, mesh, serve_s3, verdict

mesh()
gateway = serve_s3("gauge")
address, key, secret = start_s3()
(ROOT / "rclone.conf").write_text(
    f"[mesh]\ntype = s3\nprovider = Other\naccess_key_id = {key}\nsecret_access_key = {secret}\nendpoint = http://{address}\n"
)
environment = {name: value for name, value in os.environ.items() if name != "AWS_CA_BUNDLE"}


def save(name, data):
    gateway.put_object(Bucket="blindmesh", Key=name, Body=data) if FAULT else put(name, data, wait=False)


def copy():
    bm("gauge", "sync")
    command = ["rclone", "--config", ROOT / "rclone.conf", "copy", "mesh:blindmesh/gauge", ROOT / "copy"]
    return subprocess.run(command, env=environment, capture_output=True).returncode


for name in (f"state-{attempt}.txt" for attempt in range(20)):
    time.sleep(1.01 - time.time() % 1)
    second = int(time.time())
    save(name, b"gate=shut\n")
    copy()
    save(name, b"gate=open\n")
    if int(time.time()) == second:
        break
else:
    print("set-up failed: this machine is too slow")
    sys.exit(2)
codes, kept = [copy(), copy()], (ROOT / "copy" / name).read_bytes()
verdict(
    kept != b"gate=open\n" and codes == [0, 0],
    f"rclone exits {codes}, and its copy is {kept}; `get` gives {bm('ada', 'get', 'gauge/' + name).stdout}",
)
