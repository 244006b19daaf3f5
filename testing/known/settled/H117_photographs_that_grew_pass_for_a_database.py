"""A camera overwrites one name, and nine photographs in a row each come out a little longer, as at dawn.
`--watch-delete` deletes the last, and the next is a little shorter. Reads warn of lost rows, and S3 refuses, until an
admin settles that.

Right: it reads as the new photograph with no warning, as when their lengths go up and down (--control).
"""
# Play: 12 s, race

import os

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "latest.jpg"
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s", "--watch-delete"]

    def shoot(length):
        photograph = os.urandom(length)
        (mesh.root / "next").write_bytes(photograph)
        (mesh.root / "next").rename(file)
        mesh.until_reads("gauge/latest.jpg", photograph)

    gauge.start(*flags)
    for number in range(9):
        shoot(9000 + 100 * (number if FAULT else number % 2))
    gauge.restart(*flags, "--watch-finished-after", "1s")
    until(lambda: not file.exists(), "the photograph is not deleted")
    shoot(8950)
    read = mesh.read("gauge/latest.jpg")
    verdict(not read.stderr, f"the read gave {said(read)}")
