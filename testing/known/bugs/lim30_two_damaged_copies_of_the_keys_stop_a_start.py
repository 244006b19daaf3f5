"""One bit is flipped in a gateway's key, and another in its spare. Between them they have the whole key, but the gateway does not start, and saves nothing.

Right: it starts (P26). With --control only one copy is damaged.
"""

# Play: 5 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, setup, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.start()
    gauge.call("sync")
    gauge.stop()
    copies = sorted(gauge.dir.glob("identity/machine*"))
    setup(len(copies) == 2, f"the key's copies are {copies}")
    for place, copy in enumerate(copies[: 1 + FAULT]):
        key = bytearray(copy.read_bytes())
        key[5 + 10 * place] ^= 1
        copy.write_bytes(key)
    trouble = gauge.try_start()
    verdict(not trouble, trouble)
