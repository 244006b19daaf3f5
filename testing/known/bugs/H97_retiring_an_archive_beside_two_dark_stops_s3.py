"""Two of seven archives are dead, and a third, which is well and has handed everything on, is retired. Four archives run and have
everything, but S3 refuses every read for as long as the two are away. That breaks P34 (one or two dark archives cost no answer).

Right: S3 serves the file, as it does if the third is left in (--control).
"""

import signal

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict, within
from ..s3 import s3_get, start_s3

with Mesh() as mesh:
    (gauge,) = mesh.usual(7)
    gauge.put("level", b"1.42", "--wait")
    for archive in mesh.archives:
        archive.call("sync")
    s3 = start_s3(mesh.admin)
    is_served = lambda: s3_get(s3, "gauge/level")[0] == 200
    for archive in mesh.archives[:2]:
        archive.stop(signal.SIGKILL)
    until(is_served, "two dark archives alone stop S3")
    if FAULT:
        retired = mesh.archives[2]
        until(lambda: mesh.admin.call("remove", retired.name, "--yes", check=False).returncode == 0, "it is not retired")
        retired.stop()
        mesh.settle()
    verdict(within(20, is_served), f"S3 gives {s3_get(s3, 'gauge/level')[0]}, and get {said(mesh.read('gauge/level'))}")
