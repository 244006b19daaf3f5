"""A logger west of Greenwich writes local times with no zone. `rows --since 2h` takes them for UTC, and exits 0 with none of its newest rows.

Right: the row of a minute ago is given, or the command fails and asks for `--zone`.
"""

# Play: 5 s, steady

from datetime import UTC, datetime, timedelta

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    local = datetime.now(UTC) - timedelta(hours=7 * FAULT, minutes=1)
    gauge.put("level.csv", f"time,level\n{local:%Y-%m-%d %H:%M:%S},1.42\n".encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/", "--since", "2h", check=False)
    verdict(b"1.42" in run.stdout or run.returncode != 0, said(run))
