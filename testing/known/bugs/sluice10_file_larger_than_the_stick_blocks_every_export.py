"""A gateway with no link has one film that is larger than the courier's stick, and some pictures that were saved after it.

`export --up-to` writes the film whatever its size, so the stick fills, and no file is left on it. The same happens at every
visit, so the pictures never leave. Right: the export keeps near its size, and takes the pictures. With `--control` there is no film.
"""

# Play: 10 s, steady

import os

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    [gauge], admin = mesh.usual(), mesh.admin
    stick = mesh.small_disk("stick", 16 << 20)
    if FAULT:
        gauge.put("flood.mp4", os.urandom(20 << 20))
    pictures = {f"{hour}.raw": os.urandom(100_000) for hour in range(3)}
    for name, data in pictures.items():
        gauge.put(name, data)
    gauge.put("level.csv", b"1.42\n")

    for _ in range(3):
        admin.call("sync")
        admin.call("export", stick / "outward")
        gauge.call("import", stick / "outward")
        export = gauge.call("export", "--offline", "--up-to", "8MB", stick / "inward", check=False)
        admin.call("import", stick / "inward", check=False)
    names = ["level.csv", *pictures]
    missing = [name for name in names if admin.call("get", "--stale", f"gauge/{name}", check=False).returncode]
    verdict(
        not missing, f"after three visits the office lacks {missing}, and export says {export.stderr.decode()[-90:]}"
    )
