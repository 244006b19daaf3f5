"""An admin retracts a table that was saved with `put`. Its dated rows are put again, and are read with no warning.

That breaks P44. Right: the read warns. With --control the retracted table came from a watched folder.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
mesh.gauge.put("bad.csv", rows(1, 100), "--wait") if FAULT else append(mesh.logger / "bad.csv", rows(1, 100))
until(lambda: mesh.gauge.settle() and mesh.ada.may("get", "gauge/bad.csv").rc == 0, "the table is not saved")
mesh.ada("retract", next(it["id"] for it in mesh.ada.j("ls", "--objects", "gauge/bad.csv") if it["size"]))
mesh.gauge.put("again.csv", rows(1, 100), "--wait")
read = mesh.ada.may("get", "gauge/again.csv")
verdict(is_silent(read), f"get: {said(read)}")
