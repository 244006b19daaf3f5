"""A laptop is upgraded while its disk is full. It has to make its catalog again, and reads nothing until there is room. That breaks P105
(a new release opens the folder of every earlier one).

Right: it reads, as it does if the disk fills just after the upgrade (--control).
"""

import os
import subprocess

from ..mesh import PROGRAM, Mesh
from ..outcome import FAULT, said, skip_unless, verdict

skip_unless(os.environ.get("BLINDMESH_OLD"), "BLINDMESH_OLD is not set")

with Mesh(os.environ["BLINDMESH_OLD"]) as mesh:
    (gauge,), disk = mesh.usual(), mesh.small_disk("cara", 64 << 20)
    (cara,) = mesh.enrol("analyst", ["cara"])
    gauge.put("level", b"1.42", "--wait")
    cara.call("get", "gauge/level")
    for node in mesh.nodes:
        node.program = PROGRAM
    for archive in mesh.archives:
        archive.restart()
    mesh.settle()
    if not FAULT:
        cara.call("get", "gauge/level")
    subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, capture_output=True)
    read = cara.call("get", "gauge/level", check=False)
    verdict(read.stdout == b"1.42", said(read))
