"""An archive's disk is mounted as a gateway's `data` by mistake, and somebody runs `verify`. A gateway keeps no reader
seals, so it erases the archive's. That copy then opens only with the recovery phrase, until other archives mend it.

Right: the gateway refuses data that is an archive's, and leaves it as it is.
"""

import shutil

from ..mesh import Mesh, tree
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,), archive = mesh.usual(), mesh.archives[0]
    gauge.put("level.csv", b"1.42\n", "--wait")
    archive.stop()
    before = tree(archive.dir / "data/keys")
    if FAULT:
        shutil.rmtree(gauge.dir / "data")
        (archive.dir / "data").rename(gauge.dir / "data")
        gauge.call("verify", check=False)
        (gauge.dir / "data").rename(archive.dir / "data")
    after = tree(archive.dir / "data/keys")
    verdict(all(after.get(name) == before[name] for name in before), "the archive's seals were overwritten")
