"""The inode of the folder `data/outbox` goes bad. The gateway does not start until someone has run `fsck` at the station.
So it is with the folders `data` and `identity`.

Right: it goes on saving somewhere else, and also sends the old folder's backlog if the error passes.
"""

from ..card import on_card
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    with on_card(gauge) as card:
        gauge.put("old.csv", b"1.42\n", "--wait")
        if FAULT:
            card.spoil_inode(gauge.dir / "data/outbox")
        run = gauge.call("sync", check=False)
        verdict(run.returncode == 0, said(run))
