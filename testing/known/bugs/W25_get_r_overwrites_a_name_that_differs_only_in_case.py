"""On a disk that ignores case, a folder has a copy of `Level.csv`. A later `get -r` of `level.csv`, another file,
overwrites it with exit 0. It is called "another version", and nothing at all is said if the new file begins with the
old one's bytes, as a longer CSV does with a bare header. READING.md says that `get -r` never deletes a file, and names
each copy that it replaces.

Right: it refuses, or keeps both.
"""

import os
import subprocess

from ..mesh import Mesh, put_many, tree
from ..outcome import FAULT, said, skip_unless, verdict

with Mesh() as mesh:
    admin, (gauge,), image = mesh.admin, mesh.usual(), mesh.root / "stick"
    other = "level.csv" if FAULT else "rain.csv"
    put_many(gauge, [("Level.csv", b"time,mm\n"), (other, b"time,mm\n1,1.42\n")], "--wait")
    image.write_bytes(bytes(8 << 20))
    skip_unless(os.path.exists("/dev/fuse"), "there is no /dev/fuse")
    stick = mesh.folder("mounted")
    subprocess.run(["mkfs.exfat", image], capture_output=True, check=True)
    subprocess.run(["mount", "-t", "exfat-fuse", "-o", "loop", image, stick], check=True)
    admin.call("get", "-r", "gauge/Level.csv", "-o", stick)
    run = admin.call("get", "-r", f"gauge/{other}", "-o", stick, check=False)
    files = tree(stick)
    verdict(
        run.returncode or run.stderr or files.get("gauge/Level.csv") == b"time,mm\n",
        f"the stick now has {files}: {said(run)}",
    )
