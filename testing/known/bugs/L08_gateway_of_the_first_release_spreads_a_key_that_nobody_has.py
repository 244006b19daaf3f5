"""A removal reaches one archive while three others are off, and a gateway of the first release learns the new generation there. That archive
and the admin's laptop are then lost. What the gateway saves next is called replicated, and opens only with the phrase. That breaks P5.

Right: another laptop reads it, as it does if the gateway has been upgraded (--control).
"""

import os
import signal

from ..mesh import PROGRAM, Mesh, syncs_until
from ..outcome import FAULT, said, skip_unless, verdict, within

skip_unless(os.environ.get("BLINDMESH_OLD"), "BLINDMESH_OLD is not set")

with Mesh(os.environ["BLINDMESH_OLD"]) as mesh:
    gauge, stolen = mesh.usual(4, ["gauge", "stolen"])
    (cara,) = mesh.enrol("analyst", ["cara"])
    for node in mesh.nodes:
        node.program = node.program if FAULT and node is gauge else PROGRAM
    first, *others = mesh.archives
    for archive in mesh.archives:
        archive.restart()
    mesh.settle()
    gauge.put("before", b"before", "--wait")
    for archive in others:
        archive.stop()
    mesh.admin.call("remove", stolen.name, "--yes", "--sync-timeout", "5s")
    has_heard = lambda node: node.status()["roster"]["digest"] == mesh.admin.status()["roster"]["digest"]
    syncs_until(mesh.admin, lambda: has_heard(first), "the archive does not hear of the generation")
    syncs_until(gauge, lambda: has_heard(gauge), "the gateway does not hear of the generation")
    first.stop(signal.SIGKILL)
    for archive in others:
        archive.start()
    gauge.put("after", b"after", "--wait")
    read = lambda: cara.call("get", "gauge/after", check=False)
    verdict(within(10, lambda: read().stdout == b"after"), said(read()))
