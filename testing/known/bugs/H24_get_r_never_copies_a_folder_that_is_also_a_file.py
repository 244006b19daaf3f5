"""A logger had a file `data`, and later keeps a folder `data/`. Names are never deleted, so every `get -r` and `recover
read` of that station now fails for all the files of the folder, for good, with "File exists". It is loud, and the bytes
that are written are right. But `recover read` blames the archive.

Right: all the files are written, under some name.
"""

from ..mesh import Mesh, put_many, rescue, tree
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    admin, (gauge,), copy = mesh.admin, mesh.usual(), mesh.root / "copy"
    put_many(gauge, [("data" if FAULT else "data.txt", b"1"), ("data/01.csv", b"2"), ("data/02.csv", b"3")], "--wait")
    runs = [admin.call("get", "-r", "gauge/", "-o", copy, check=False) for _ in range(2)]
    rescued, files = rescue(mesh, mesh.archives[0])
    print(f"get -r: {said(runs[1])}\nrecover read: exit {rescued.returncode}, {rescued.stderr[-90:]}")
    verdict(
        len(tree(copy)) == 3 and len(files) == 3, f"get -r wrote {list(tree(copy))}, and recover read {list(files)}"
    )
