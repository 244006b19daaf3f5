"""`recover read` of an archive that was off during the last confirmed write gives the older version, and exits 0. It
prints the same remark as for a folder that has everything, so neither a script nor a person can tell the two apart.

It is what the fix of K21 leaves, and breaks P47 ("exits 3 if data is missing"). Right: it does not exit 0 with the
older version. With --control the archive stays up.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh(4)
mesh.gauge.put("level.txt", b"old", "--wait")
mesh.spread()
FAULT and mesh.A[0].stop()
mesh.gauge.put("level.txt", b"new", "--wait")
mesh.spread()
mesh.A[0].stop()
out = mesh.root / "out"
run = mesh.node("rescuer").may("recover", "read", "--from", mesh.A[0].dir, "-o", out, "--phrase-file", mesh.phrase)
files = [path.read_bytes() for path in out.rglob("level.txt")]
verdict(run.rc == 0 and files != [b"new"], f"exit {run.rc}, stderr {run.err!r}, wrote {files}")
