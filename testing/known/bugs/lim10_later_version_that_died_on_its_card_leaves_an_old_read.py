"""A later version of a file is held back on a gateway whose card then dies. Readers get the earlier one, and nothing says that a later existed (P40).

Right: the read warns, since the gateway had told the archives that something was waiting.
"""

# Play: 10 s, steady

from ..mesh import Mesh, wipe
from ..outcome import said, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.put("offset.txt", b"old", "--wait")
    gauge.start("--hold-back", "offset.txt")
    gauge.put("offset.txt", b"new")
    gauge.call("sync", "--allow-held-back")
    gauge.stop()
    wipe(gauge)
    gauge.put("level.csv", b"1.42", "--wait")
    run = mesh.admin.call("get", "gauge/offset.txt", check=False)
    verdict(run.stdout != b"old" or run.stderr, said(run))
