"""A gateway's page says that every member has seen every removal, while one that is switched off has not. A gateway cannot know that.

Right: it does not say so.
"""

# Play: 10 s, steady

from ..mesh import Mesh, free_address, out, syncs_until
from ..outcome import verdict
from ..page import words_of

with Mesh() as mesh:
    gauge, asleep, stolen = mesh.usual(gateways=["gauge", "asleep", "stolen"])
    mesh.admin.call("remove", "stolen", "--trust-nothing", "--yes")
    gauge.start("--http", address := free_address())
    syncs_until(gauge, lambda: out(gauge) == ["stolen"], "it does not hear of the removal")
    verdict("Every member has seen every removal" not in words_of(address), "it vouches for a gateway that is off")
