"""An admin retracts a table, and the same rows are saved under another name. `get` gives them again, with only a warning (P44). That is `lock5` too.

Right: it does not give them.
"""

# Play: 10 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

ROWS = b"".join(b"2027-01-04 12:%02d:00,9.%02d\n" % (minute, minute) for minute in range(60))

with Mesh() as mesh:
    [gauge] = mesh.usual()
    mesh.admin.call("retract", gauge.put("bad.csv", ROWS, "--wait"))
    gauge.put("again.csv", ROWS if FAULT else ROWS.replace(b"-04", b"-05"), "--wait")
    run = mesh.admin.call("get", "gauge/again.csv", check=False)
    verdict(ROWS not in run.stdout, said(run))
