"""An archive's index is lost, and a sector of its keys, which held notes of a rewrap, reads as zeros. A start takes that
for a torn write, so `verify` exits 0.

It is what the fix of K20 leaves, and breaks P23. Right: `verify` exits 3, as it does if the index is kept (--control).
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
archive = mesh.A[0]
mesh.analyst("ben")
for n in range(30):
    mesh.gauge.put(f"level{n}.txt", b"1", "--wait")
mesh.ada.start()("remove", "ben", "--yes", "--not-stolen")
(log,) = archive.dir.glob("data/keys/*")
notes = lambda: [(at, at + 21 + length) for at, kind, length in entries(log) if kind == 3]
until(lambda: len(notes()) >= 30, "nothing is rewrapped")
mesh.gauge.put("later.txt", b"2", "--wait")
archive.stop()
is_noted = lambda sector: all(
    any(start <= at < end for start, end in notes()) for at in range(sector, sector + 512, 16)
)
overwrite(log, next(filter(is_noted, range(0, log.stat().st_size, 512))), bytes(512))
for index in archive.dir.glob("data/index*") if FAULT else []:
    index.unlink()
verify = archive.may("verify")
verdict(verify.rc != 3, f"verify: {said(verify)}")
