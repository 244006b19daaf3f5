"""A log has a few rows with no date, and then a second header with another order of columns. `rows` silently leaves the first rows out.

Right: they are given, or told of. With --control there is no second header.
"""

# Play: 5 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    first = ["record,level,site", *(f"{number},7.7{number},weir" for number in range(1, 6))]
    second = ["site,record,level", *(f"weir,{number},1.{number}" for number in range(6, 40))]
    gauge.put("level.csv", "\n".join([*first, *second * FAULT, ""]).encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/", check=False)
    verdict(b"7.73" in run.stdout or run.stderr, said(run))
