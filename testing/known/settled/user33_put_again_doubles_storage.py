"""An import that is run again, as after an interruption, stores every unchanged file a second time on every archive, for good.

Right: the second `put` adds nothing. With --control there is none.
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
for number in range(4):
    (mesh.logger / f"{number}.mp4").write_bytes(os.urandom(2_000_000))


def stored():
    mesh.spread()
    return sum(it.stat().st_size for it in mesh.A[0].dir.glob("data/large/*"))


mesh.ada("put", "--wait", mesh.logger)
once = stored()
FAULT and mesh.ada("put", "--wait", mesh.logger)
assert once > 8_000_000
verdict(stored() > once, f"an archive had {once} bytes, and then {stored()}")
