"""`send` delivers the admin's own key to a gateway's inbox, where every analyst can read it too.

Right: it refuses whatever `put` refuses, which is this machine's keys under any name, and any machine's key files.
"""

# Play: 10 s, steady

import tarfile

from ..mesh import Mesh
from ..outcome import expect, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.call("sync")
    identity = mesh.admin.dir / "identity"
    with tarfile.open(mesh.root / "backup.tar", "w") as backup:
        backup.add(identity, "laptop")
    (mesh.root / "link").symlink_to(gauge.dir / "identity/machine.key")
    for file in identity / "machine.key", identity / "opening.key", mesh.root / "backup.tar", mesh.root / "link":
        run = mesh.admin.call("send", "gauge", file, check=False)
        expect(run.returncode == 1 and b"secret key" in run.stderr, f"{file.name}: {said(run)}")
    (mesh.root / "logger.cfg").write_text("interval = 60\n")
    run = mesh.admin.call("send", "gauge", mesh.root / "logger.cfg", check=False)
    verdict(run.returncode == 0, f"a harmless file: {said(run)}")
