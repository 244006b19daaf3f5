"""A CSV file has a column of sensors' codes, which are all of digits. `rows` silently gives `0010` as 10.

Right: it stays as it was written, as it does beside a code with a letter (--control).
"""

# Play: 5 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    other = "0020" if FAULT else "00A0"
    gauge.put("level.csv", f"time,sensor,level\n2027-01-04 12:00,0010,1.4\n2027-01-04 12:05,{other},1.5\n".encode(), "--wait")
    run = mesh.admin.call("rows", "gauge/", check=False)
    verdict(b",0010," in run.stdout, said(run))
