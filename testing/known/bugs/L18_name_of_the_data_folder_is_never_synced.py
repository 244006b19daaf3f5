"""A gateway makes its folder `data`, and confirms a save without ever syncing the folder that holds that name. ext4
happens to keep it through a power cut. A file system that keeps only what was synced loses `data`, with every confirmed
save in it.

Right: the node's folder is synced after `data` is made.
"""

import subprocess

from ..mesh import Mesh, wipe
from ..outcome import setup, verdict

with Mesh() as mesh:
    (gauge,), trace = mesh.enrol("gateway", ["gauge"]), mesh.root / "trace"
    wipe(gauge)
    strace = ["strace", "-f", "-y", "-o", trace, "-e", "trace=mkdir,mkdirat,fsync,fdatasync,syncfs"]
    subprocess.run([*strace, *gauge.command("put", "--name", "level.csv", "-")], input=b"1.42\n", check=True)
    _, made, later = trace.read_text().partition(f'"{gauge.dir}/data"')
    setup(made, "`data` is not made")
    verdict(f"<{gauge.dir}>" in later or "syncfs" in later, "a save is confirmed, and the name `data` is not durable")
