"""One sector near the start of a laptop's catalog cannot be read. From then on every read by name exits 3, and
`verify`, which is said to rebuild a rotten catalog, reports damage each time and mends nothing. That breaks "indexes
can be rebuilt" (PROMISES.md).

Right: the catalog is made again, as the store's index is.
"""

import shutil

from ..card import on_card
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", b"1.42\n", "--wait")
    laptop = mesh.admin
    laptop.call("get", "gauge/level.csv")
    shutil.rmtree(laptop.dir / "run", ignore_errors=True)
    with on_card(laptop) as card:
        sector = card.block_of(laptop.dir / "data/catalog/catalog.sqlite", 4096)
        card.forget(laptop.dir)
        card.bad = {sector} if FAULT else set()
        for attempt in range(3):
            verify, _, get = (
                laptop.call(*words, check=False) for words in (["verify"], ["sync"], ["get", "gauge/level.csv"])
            )
            print(f"verify exits {verify.returncode}; get: {said(get)}")
        verdict(
            get.stdout == b"1.42\n", "after three rounds of `verify` and `sync`, the laptop still reads nothing by name"
        )
