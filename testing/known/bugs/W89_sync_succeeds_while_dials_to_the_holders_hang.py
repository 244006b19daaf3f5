"""A laptop's firewall drops its dials to the three archives that hold an object. It reaches two others, which lag, and
which reach those three. Until the dials have failed, its `sync` exits 0 and does not list the object. That breaks
"`sync` exits 0 only once this node has caught up".

Right: it lists it, as it does if the dials are refused (--control).
"""

import os
import time

from ..links import Firewall
from ..mesh import Mesh
from ..outcome import FAULT, verdict


class Dropping(Firewall):
    def reaches(self, port):
        if FAULT and port not in self._ports:
            time.sleep(60)
        return super().reaches(port)


with Mesh() as mesh:
    (gauge,), ada = mesh.usual(archives=5), mesh.admin
    near, far = mesh.archives[:2], mesh.archives[2:]
    for archive in near:
        archive.stop()
    gauge.put("photo", os.urandom(8 << 20), "--wait")
    for archive in near:
        archive.start("--rate-limit", "10kB")
    Dropping(near).guard(ada)
    is_synced = not ada.call("sync", check=False).returncode
    listed = ada.call("ls", "--names", "--stale", "--no-wait", check=False).stdout
    verdict(b"photo" in listed or not is_synced, "the sync succeeded, and the object is not listed")
