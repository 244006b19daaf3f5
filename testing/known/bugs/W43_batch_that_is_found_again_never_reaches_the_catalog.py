"""A laptop with no link rebuilds its index and its catalog while one batch on its disk reads wrongly. Later the disk reads
it again, and the index is rebuilt once more. The batch is then listed at its old place, which the catalog has passed,
so `ls` leaves its file out with no warning, though every archive is up.

Right: every name is listed, or the listing says that it may be short. (--control: the disk always reads it.)
"""

import shutil

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict


def lose_index():
    for file in (laptop.dir / "data").glob("index.db*"):
        file.unlink()


with Mesh() as mesh:
    (gauge,), laptop = mesh.usual(), mesh.admin
    for name in ["first", "second", "third"]:
        gauge.put(name, name.encode(), "--wait")
        laptop.call("sync")
    (second,) = (line["id"] for line in laptop.lines("ls", "gauge/") if line["name"] == "gauge/second")
    for archive in mesh.archives:
        archive.stop()

    segments = {file: file.read_bytes() for file in (laptop.dir / "data/segments").iterdir()}
    for file, sound in segments.items() if FAULT else []:
        file.write_bytes(sound.replace(bytes.fromhex(second), bytes(32)))
    lose_index()
    shutil.rmtree(laptop.dir / "data/catalog")
    laptop.call("ls", "--stale", "gauge/", check=False)
    for file, sound in segments.items():
        file.write_bytes(sound)
    lose_index()

    for archive in mesh.archives:
        archive.start()
    run = laptop.call("ls", "gauge/", check=False)
    verdict(run.returncode or run.stderr or b"second" in run.stdout, said(run))
