"""The mesh is healthy, but `status --check` never passes on a laptop with `--keep own`. That breaks P20 (a healthy mesh raises no alarm).

Right: it passes, as it does with `--keep catalog` (--control).
"""

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level", b"1.42", "--wait")
    mesh.admin.start("--keep", "own" if FAULT else "catalog")
    mesh.admin.call("sync")
    check = mesh.admin.call("status", "--check", "--timeout", "15s", check=False)
    verdict(check.returncode == 0, said(check))
