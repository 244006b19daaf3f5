"""Under --watch-delete, a `.dat` of framed rows is deleted, made again and joined. Its logger then writes one NUL. The deleted rows
leave the name, and reads warn.

Right: it reads whole, with no warning, as it does with no NUL (--control).
"""

from ..mesh import Mesh, append
from ..outcome import FAULT, race, said, until, verdict, within


def framed(first, last):
    return b"".join(b"\x02A,%04d,1.23\x0312\r\n" % number for number in range(first, last + 1))


with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "wind.dat"
    gauge.start("--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s", "--watch-delete", "--watch-finished-after", "5s")
    append(file, framed(0, 5))
    until(lambda: not file.exists(), "the file was never deleted")
    append(file, framed(6, 7))
    race(within(30, lambda: mesh.read("gauge/wind.dat").stdout == framed(0, 7)), "the new file was not joined")
    race(file.exists(), "the new file was deleted before the noise came")
    noisy = b"\0" * FAULT + framed(8, 9)
    append(file, noisy)
    race(within(30, lambda: mesh.read("gauge/wind.dat").stdout.endswith(noisy)), "the last rows were slow to come")
    read = mesh.read("gauge/wind.dat")
    verdict(read.stdout == framed(0, 7) + noisy and not read.stderr, said(read), is_race=True)
