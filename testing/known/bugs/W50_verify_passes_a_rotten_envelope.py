"""One bit flips in an envelope, in the key log of a stopped archive. `verify` exits 0, though it finds the same harm
to a capsule, a seal or a rewrap.

Right: "`verify` checks every byte that a node holds, and exits 3 if any is damaged".
"""

from ..mesh import Mesh, held
from ..outcome import FAULT, said, setup, until, verdict

KIND_AT, NOTE = 8, 3

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive = mesh.archives[0]
    gauge.put("level.csv", b"1.42\n", "--wait")
    until(lambda: held(archive) == 1, "the file does not spread")
    archive.stop()
    log = min((archive.dir / "data/keys").iterdir())
    data = bytearray(log.read_bytes())
    setup(data[KIND_AT] == NOTE, "the key log does not begin with an envelope")
    data[100] ^= FAULT
    log.write_bytes(data)
    run = archive.call("verify", check=False)
    verdict(run.returncode == 3 * FAULT, said(run))
