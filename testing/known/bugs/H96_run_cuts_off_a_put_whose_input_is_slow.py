"""A `put` begins on a gateway whose node is not running, and its input is slow. The node is then started, and cuts it off after 30 s.
Nothing is saved, and the `put` says so. That breaks P109 (commands work whether or not the node is running).

Right: it saves its input, as it does if the node was started first (--control).
"""

from subprocess import PIPE, Popen

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    if not FAULT:
        gauge.start()
    put = Popen(gauge.command("put", "--name", "slow", "-"), stdin=PIPE, stdout=PIPE, stderr=PIPE)
    # No pipe holds this much, so the command has begun to save by the time that it is written.
    put.stdin.write(bytes(32 << 20))
    put.stdin.flush()
    if FAULT:
        gauge.start()
    _, errors = put.communicate(b"the rest")
    verdict(put.returncode == 0, f"put exits {put.returncode}: {errors}")
