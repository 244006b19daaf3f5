"""`rows` has none of the rows of a log that was compressed with xz. That breaks P170.

Right: it gives them, as it does with gzip (--control).
"""

# Play: 5 s, steady

import gzip
import lzma

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    ending, pack = ("xz", lzma.compress) if FAULT else ("gz", gzip.compress)
    gauge.put(f"level.csv.{ending}", pack(b"time,level\n2027-01-04 12:00,1.42\n"), "--wait")
    run = mesh.admin.call("rows", "gauge/", check=False)
    verdict(b"1.42" in run.stdout, said(run))
