"""A gateway has just synced when the archives restart. Their page then says that it is "not heard", as of one that never called.

Right: it has the time of that call, or says that it cannot tell.
"""

# Play: 20 s, steady

from ..mesh import Mesh, free_address
from ..outcome import FAULT, until, verdict
from ..page import words_of

with Mesh() as mesh:
    [gauge] = mesh.usual()
    mesh.archives[0].restart("--http", address := free_address())
    gauge.put("level", b"1.42", "--wait")
    until(lambda: "not heard" not in words_of(address), "the call is never shown")
    for archive in mesh.archives if FAULT else []:
        archive.stop()
    for archive in mesh.archives if FAULT else []:
        archive.start(*["--http", address] * (archive is mesh.archives[0]))
    mesh.settle()
    verdict("not heard" not in words_of(address), "a gateway that has just called is not heard")
