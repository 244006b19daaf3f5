"""An archive sees how large each object is, and compression makes that depend on what it says. So a dry day can be told from a flood (P68).

Right: two tables of one length cost the same.
"""

# Play: 5 s, steady

import random

from ..mesh import Mesh
from ..outcome import verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    sizes = []
    for levels in [0] * 2000, random.Random(1).choices(range(1000), k=2000):
        id = gauge.put("rain.csv", b"".join(b"%05d,%03d\n" % it for it in enumerate(levels)), "--wait")
        mesh.admin.call("sync")
        sizes.append(len(mesh.archives[0].call("get", "--raw", id).stdout))
    verdict(sizes[0] == sizes[1], f"the archives hold {sizes} bytes")
