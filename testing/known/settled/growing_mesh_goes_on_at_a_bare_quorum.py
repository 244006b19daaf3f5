"""A sound mesh of three admits three more archives, and only one of those is started. The old list goes on serving."""

import time

from ..mesh import Mesh
from ..outcome import expect, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("a", b"one", "--wait")
    first, *_ = mesh.enrol("archive", ["new-0", "new-1", "new-2"])
    first.start()
    for _ in range(5):
        time.sleep(1)
        read = mesh.admin.call("get", "gauge/a", check=False)
        expect(read.stdout == b"one", f"get gave {said(read)}")
    put = gauge.call("put", "--wait", "--name", "b", "-", data=b"two", check=False)
    verdict(put.returncode == 0, f"put gave {said(put)}")
