"""The socket of a running gateway is deleted. A `put` then waits for a minute, and fails, until the node is restarted.
Nothing is saved, and the `put` says so. That breaks P109 (commands work whether or not the node is running).

Right: it saves its input, as it does while the socket is there (--control).
"""

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.start()
    if FAULT:
        (gauge.dir / "run/socket").unlink()
    put = gauge.call("put", "--name", "level", "-", data=b"1", check=False)
    verdict(put.returncode == 0, said(put))
