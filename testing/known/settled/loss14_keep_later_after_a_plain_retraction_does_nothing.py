"""After a plain `retract ID` has hidden later versions too, `retract --keep-later ID` exits 0 and keeps none of them.
That breaks "hidden with it, unless you add `--keep-later`" (READING.md).

Right: the later version reads, as it does with no plain retraction first (--control), or the command fails.
"""

# Play: 20 s, race

from _known import *

mesh, ids = Mesh(), []
file = mesh.root / "table.bin"
file.write_bytes(os.urandom(400_000))
for n in range(3):
    overwrite(file, n * 1000, b"new")
    ids.append(mesh.gauge.j("put", "--wait", file)[0]["id"])
FAULT and print(mesh.ada("retract", ids[0]).err)
keep, read = mesh.ada.may("retract", "--keep-later", ids[0]), mesh.ada.may("get", "gauge/table.bin")
verdict(keep.rc == 0 and read.out != file.read_bytes(), f"--keep-later: {said(keep)}; get exits {read.rc}")
