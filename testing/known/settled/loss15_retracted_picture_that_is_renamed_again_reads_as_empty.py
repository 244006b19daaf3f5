"""A renamed picture is retracted by its version's id, and its logger then renames it again. It is now listed, and reads
as an empty file, with exit 0 and a warning of parts left out. That breaks P44 and P59.

Right: it does not read by name, as with no second renaming (--control).
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, file = mesh.gauge, mesh.logger / "a.jpg"
file.write_bytes(os.urandom(9000))
gauge.watch(mesh.logger)
gauge.settle()
file = file.rename(mesh.logger / "b.jpg")
gauge.settle()
version = mesh.ada.j("ls", "--versions", "gauge/b.jpg")[0]
mesh.ada("retract", version.get("id") or version["version"])
file = file.rename(mesh.logger / "c.jpg") if FAULT else file
gauge.settle()
read = mesh.ada.may("get", "gauge/" + file.name)
verdict(read.rc == 0, f"get: {said(read)}")
