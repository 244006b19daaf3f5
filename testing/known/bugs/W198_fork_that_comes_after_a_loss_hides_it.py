"""A name's latest version is replicated. Two archives are emptied, and the third loses that one file, so reads warn. Then the gateway's
card is put back, and saves something else at the same position. The archive takes that for what it had lost, and the warning ends.

Right: a warning, as when the card saves nothing (--control).
"""

from ..mesh import Mesh, image, restore, wipe
from ..outcome import FAULT, is_honest, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    last, *others = mesh.archives
    gauge.put("f", b"older", "--wait")
    copy = image(gauge)
    mesh.settle()
    last.restart()
    mesh.settle()
    before = set((last.dir / "data/segments").iterdir())
    gauge.put("f", b"latest", "--wait")
    for archive in mesh.archives:
        archive.stop()
    restore(gauge, copy)
    for archive in others:
        wipe(archive)
    for segment in set((last.dir / "data/segments").iterdir()) - before:
        segment.unlink()
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    if FAULT:
        gauge.put("other", b"by the card that was put back", "--wait")
        mesh.settle()
    read = mesh.read("gauge/f")
    verdict(is_honest(read, b"latest"), said(read))
