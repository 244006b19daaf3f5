"""In a log of Unix times, the end of a torn line has as many values as a row. `rows` gives it as a reading of 1970, with a warning and exit 0.

Right: it is not given as a reading.
"""

# Play: 5 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    lines = [f"{1_777_800_000 + 600 * number},1.{number}" for number in range(40)]
    lines[30:30] = ["17778,2"] * FAULT
    gauge.put("level.csv", "\n".join(["time,level", *lines, ""]).encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/", check=False)
    verdict(b"1970" not in run.stdout, said(run))
