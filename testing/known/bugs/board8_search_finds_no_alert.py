"""The dashboard's search box offers to find alerts, and does not find one that is raised.

Right: searching for `holders_dark` finds something.
"""

# Play: 40 s, steady

from ..mesh import Mesh, alerts, free_address
from ..outcome import until, verdict
from ..page import words_of

with Mesh() as mesh:
    mesh.usual()
    first, _, last = mesh.archives
    first.restart("--http", address := free_address())
    last.stop()
    until(lambda: "holders_dark" in alerts(first), "no alert is raised")
    found = words_of(address, "/?q=holders_dark")
    verdict(last.name in found, found[:300])
