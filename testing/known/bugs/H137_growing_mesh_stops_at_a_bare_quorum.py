"""A sound mesh of three admits three more archives, and only one of those is started. Reads are then refused.

Right: the old list serves until the new one can.
"""

import time

from ..mesh import Mesh
from ..outcome import said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("a", b"one", "--wait")
    first, *_ = mesh.enrol("archive", ["new-0", "new-1", "new-2"])
    first.start()
    for _ in range(20):
        time.sleep(1)
        read = mesh.admin.call("get", "gauge/a", check=False)
        if read.returncode:
            break
    verdict(read.returncode == 0, f"get gave {said(read)}", is_race=True)
