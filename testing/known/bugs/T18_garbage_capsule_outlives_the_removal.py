"""A stolen gateway publishes one batch whose capsule's seals are random bytes. After `remove --trust-nothing`, the
batch is suspect, but every archive lists its capsule as "to rewrap" for good. The handbook's last step after any theft,
to wait for "0 to rewrap", then never ends, for this removal and every later one.

Right: a capsule that only suspect batches use, or that an analyst with its generation's key has found to be garbage, is
not counted.
"""

import time

from ..hostile import Thief, label
from ..mesh import Mesh
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    (stolen,) = mesh.usual(gateways=("stolen",))
    stolen.put("level.csv", b"1.42\n", "--wait")
    thief = Thief(stolen, mesh.archives[0])
    thief.start_capsule(is_garbage=FAULT)
    thief.publish((label("junk.csv"), b"junk"))
    mesh.admin.call("remove", "stolen", "--trust-nothing", "--yes")
    mesh.admin.start()
    time.sleep(5)
    is_done = within(90, lambda: all(it.status()["access"]["to_rewrap"] == 0 for it in [mesh.admin, *mesh.archives]))
    print({it.name: it.status()["access"] for it in [mesh.admin, *mesh.archives]})
    verdict(is_done, 'status never shows "0 to rewrap"')
