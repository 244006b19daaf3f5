"""An admin retracts an object. Another laptop, which is not running and has that name pinned, reads it by its id with
all archives in reach: exit 0 and no warning, since a known id is never checked. The same holds for what has become
suspect. That breaks "if you read by id or with --version, you are warned when that data is suspect, retracted or only a
part of a file".

Right: it warns. The control reads with --version.
"""

from ..links import Link
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    (laptop,) = mesh.enrol("analyst", ["laptop"])
    wrong = gauge.put("level.csv", b"a wrong reading", "--wait")
    link = Link(delay_s=0.03)
    link.guard(laptop)
    laptop.call("pin", "gauge/")
    admin.call("retract", wrong)
    admin.call("sync")
    run = laptop.call("get", *([wrong] if FAULT else ["gauge/level.csv", "--version", wrong]), check=False)
    verdict(run.returncode or run.stderr, said(run), is_race=True)
