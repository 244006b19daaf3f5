"""Two admins each admit a replacement for one gateway, and `keep` gives the station to one. The other writes under its own
name from then on. Once the winner is removed, the loser has the station: its file is "not found" under its own name.

Right: the loser's file stays where the settlement put it. (--control: the winner stays.)
"""

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict

OFFLINE = ("--sync-timeout", "0s")

with Mesh() as mesh:
    mesh.usual()
    ada = mesh.admin
    (ben,) = mesh.enrol("analyst", ["ben"], "--admin")
    ada.call("remove", "gauge", "--yes")
    ben.call("sync")
    mesh.enrol("gateway", ["new"], "--replaces", "gauge", *OFFLINE)
    (spare,) = mesh.enrol("gateway", ["spare"], "--replaces", "gauge", *OFFLINE, by=ben)
    spare.put("level", b"the loser's", "--wait")
    ben.call("sync")
    ada.call("sync")
    ada.call("keep", "new", "--yes")
    setup(mesh.read("spare/level").stdout == b"the loser's", "the station is not settled")
    if FAULT:
        ada.call("remove", "new", "--yes")
    run = mesh.read("spare/level")
    verdict(run.stdout == b"the loser's", said(run))
