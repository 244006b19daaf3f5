"""Two admins have admitted two gateways as gauge-1, so both go by longer names. `ls gauge-1/` exits 3 and says so. But
a pattern such as `gauge-?/` or `{gauge-1,gauge-2}/` now matches neither, and `ls` and `get -r` leave the station out
with exit 0 and no warning, while its copy grows stale. That breaks "if an answer could be incomplete or out of date,
they are told".

Right: they warn, or exit 3.
"""

from ..contest import contest
from ..mesh import Mesh, tree
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    admin, (weir,), copy = mesh.admin, mesh.usual(gateways=("gauge-2",)), mesh.root / "copy"
    (second,) = mesh.enrol("analyst", ["second"], "--admin")
    admin.call("sync")
    second.call("sync")
    (gauge,) = mesh.enrol("gateway", ["gauge-1"])
    for gateway in gauge, weir:
        gateway.put("level.csv", b"older", "--wait")
    admin.call("get", "-r", "gauge-?/", "-o", copy)
    if FAULT:
        contest(mesh, second, "gauge-1")
    gauge.put("level.csv", b"newer", "--wait")
    run = admin.call("get", "-r", "gauge-?/", "-o", copy, check=False)
    verdict(run.returncode or run.stderr or b"newer" in tree(copy).values(), f"the copy is {tree(copy)}: {said(run)}")
