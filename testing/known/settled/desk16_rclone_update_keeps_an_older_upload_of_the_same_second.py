"""`rclone copy --update` keeps an older upload, since the true fractions of their `mtime` are replaced by random ones.

Ten uploads have rising times within one second. With --control they are a second apart.
"""

# Play: 20 s, race

import os
import subprocess

from _client import start_s3
from _mesh import FAULT, ROOT, bm, mesh, serve_s3, verdict

mesh()
gauge, (address, key, secret) = serve_s3("gauge"), start_s3()
remote = dict(TYPE="s3", PROVIDER="Other", ENDPOINT=f"http://{address}", ACCESS_KEY_ID=key, SECRET_ACCESS_KEY=secret)
env = {"PATH": os.environ["PATH"], "HOME": str(ROOT)} | {
    f"RCLONE_CONFIG_M_{name}": value for name, value in remote.items()
}
stale = 0
for number in range(10):
    mtime = f"1799500000.{number}5" if FAULT else f"179950000{number}.5"
    gauge.put_object(Bucket="blindmesh", Key="state", Body=b"%d" % number, Metadata={"mtime": mtime})
    bm("gauge", "sync")
    subprocess.run(
        ["rclone", "--config", "/dev/null", "copy", "--update", "m:blindmesh/gauge", ROOT / "copy"], env=env, check=True
    )
    stale += (ROOT / "copy/state").read_bytes() != b"%d" % number
verdict(stale, f"{stale} of 10 copies were old")
