"""A watched file's last line has no ending. Its name is then saved with `put`, and reads as that. After a restart it reads as the
older file again, which nobody has touched, with no warning.

Right: it goes on reading as the `put`, as it does if the line had an ending (--control).
"""

from ..mesh import Mesh
from ..outcome import FAULT, is_honest, race, said, until, verdict, within

with Mesh() as mesh:
    (gauge,), folder = mesh.usual(), mesh.folder()
    (folder / "offsets.txt").write_bytes(b"datum=1\nscale=2" + (b"" if FAULT else b"\n"))
    watch = ["--watch", folder, "--watch-interval", "100ms", "--watch-gather-for", "0s"]
    gauge.start(*watch)
    until(lambda: mesh.read("gauge/offsets.txt").stdout, "the file was never saved")
    gauge.put("offsets.txt", b"corrected\n", "--wait")
    race(mesh.read("gauge/offsets.txt").stdout == b"corrected\n", "the last line was saved before the restart")
    gauge.restart(*watch)
    within(60 if FAULT else 5, lambda: mesh.read("gauge/offsets.txt").stdout.startswith(b"datum"))
    read = mesh.read("gauge/offsets.txt")
    verdict(is_honest(read, b"corrected\n"), said(read), is_race=True)
