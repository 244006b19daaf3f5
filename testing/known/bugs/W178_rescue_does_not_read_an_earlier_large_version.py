"""The file of a large object that is an earlier version of its name has rotted within. `recover read` does not read it, and so exits 0
and says nothing of damage, though `verify` exits 3 on the same folder.

Right: exit 3. With no rot (--control), exit 0.
"""

import os

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("photo", os.urandom(6 << 20), "--wait")
    gauge.put("photo", b"later", "--wait")
    archive = mesh.archives[0]
    archive.stop()
    (large,) = (archive.dir / "data/large").iterdir()
    if FAULT:
        with large.open("r+b") as file:
            file.seek(3 << 20)
            file.write(bytes(4096))
    (mesh.root / "phrase").write_text(mesh.phrase)
    words = "recover", "read", "--phrase-file", mesh.root / "phrase", "--from", archive.dir, "-o", mesh.root / "out"
    rescue = archive.call(*words, check=False)
    setup(archive.call("verify", check=False).returncode == 3 * FAULT, "verify sees no damage")
    verdict(rescue.returncode == 3 * FAULT, f"recover read gives {said(rescue)}")
