"""A gateway has seen a laptop's removal, which is announced. Its card is put back from an image. `export --offline`
asks no archive, and the removed laptop opens its file with its keys. That breaks B7, B15, P25 and
P65.

Right: the file does not open. But the card looks just like one that never saw the removal.
"""

# Play: 10 s, race

from _keys import opened_by
from _known import *

mesh = Mesh(5)
gauge, ben, stick = mesh.gauge, mesh.analyst("ben", "--admin"), mesh.root / "stick"
stick.mkdir()
gauge.put("before.txt", b"1", "--wait")
ben("get", "gauge/before.txt")
mesh.spread()
card = gauge.image()
assert mesh.ada.j("remove", "ben", "--yes", "--not-stolen")[0]["announced"]
until(lambda: gauge("sync") and "ben" in gauge.removed(), "the gateway does not hear")
FAULT and gauge.restore(card)
gauge.put("after.txt", b"secret")
export = gauge.may("export", "--offline", stick / "file")
if export.rc:
    verdict(False, f"export refuses: {said(export)}")
mesh.A[0].may("import", stick / "file")
opened = opened_by(Path(ben.dir), [stick, Path(mesh.A[0].dir)], Path(mesh.A[0].dir))
verdict(b"secret" in opened.values(), f"the removed laptop's keys open {sorted(opened)}")
