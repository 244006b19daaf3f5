"""The users asked for generations of keys that advance at each removal (B18). Retiring a gateway makes none.

Right: the generation advances, as it does if the gateway was stolen (--control).
"""

# Play: 5 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.call("close")
    generation = lambda: mesh.admin.status()["roster"]["generation"]
    before = generation()
    mesh.admin.call("remove", "gauge", *(["--not-stolen", "--unclosed"] if FAULT else ["--trust-nothing"]), "--yes")
    verdict(generation() != before, f"the generation is still {before}")
