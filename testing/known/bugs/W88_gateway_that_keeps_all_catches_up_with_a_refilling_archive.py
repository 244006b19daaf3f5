"""A gateway with `--keep all` reaches only an archive that has come back with an empty disk, and is still refilling. Its
`sync` exits 0, though it lacks what is replicated. That breaks "a node that comes back with an empty disk catches up
before it answers".

Right: `sync` waits until the gateway has it all.
"""

import os

from ..links import Firewall, Link
from ..mesh import Mesh, held, put_many, wipe
from ..outcome import FAULT, until, verdict

FILES = 40

with Mesh() as mesh:
    (gauge, weir), (archive, *others) = mesh.usual(gateways=("gauge", "weir")), mesh.archives
    put_many(gauge, [(f"{number}.jpg", os.urandom(100_000)) for number in range(FILES)], "--wait")
    until(lambda: all(held(it) == FILES for it in mesh.archives), "the files do not spread")
    for it in mesh.archives:
        it.stop()
    if FAULT:
        wipe(archive)
    Link(down=50_000).guard(archive)
    Firewall(others).guard(*others)
    Firewall([archive]).guard(weir)
    for it in mesh.archives:
        it.start()
    weir.start("--keep", "all")
    is_right = weir.call("sync", "--timeout", "120s", check=False).returncode != 0 or held(weir) == FILES
    verdict(is_right, f"sync exits 0, and the gateway has {held(weir)} of {FILES} files", is_race=True)
